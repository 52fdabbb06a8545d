# Only a command enables a format

It supersedes [the format on first use](format-on-first-use.md).

**Problem.** After the last node was upgraded, any handler's `deleteObject()` or `purge()` enabled the new format and ended the chance of a
rollback. A starting node raised formats 1 to 3 by itself. Every erasure, purge and salvage had a wait for its format, and those waits caused a
deadlock with a drain and a shutdown that could not finish.

**Decision.** Only `tenure enable-format` raises the format. No operation waits for one: a new layout is an alternative to the previous one
until it is enabled. This release writes formats 5 and 6 and reads all. The change removed 529 lines of main sources and added 245.

| Question | Options | Choice |
|---|---|---|
| How does a cluster below format 5 get there? | A starting node raises it; an intermediate release; the command, on a stopped cluster | The command. It accepts down nodes only below format 5, where no node of this release could start, and revokes their leases. |
| How is 0.3.0 kept out, which also states protocol 4? | Keep its fallbacks; trust the changelog; recognize it | A starting node waits for members that have no permit. The opposite order, 0.3.0 joining later, cannot be refused before format 6: its recoveries then get no answer from new nodes. |
| How does a sender know a peer's protocol? | From the connection; from the member key; from the process id | The process id, which already has the shard count. A connection's version is unknown until it is open, and for a peer behind a relay. An earlier, random id has the marker with a chance of 2^-40. |

A search now waits for every silent member without a permit, which closed the second owner beside such a node.

**A wrong first form.** The command only ignored the leases of down nodes. An independent test paused two nodes of format 4, enabled format 6 and
resumed them: they went on confirming writes, because only a new incarnation checks the format. The revocation ends that, and saves the first new
node a second wait for those leases.

**Checks.** `StoredFormatTest` takes that path with the fixtures of formats 1 to 4, and has one that `b760fb52` wrote. `bin/check-upgrade` passed
from `b760fb52` under load, with a rollback after crashes, another after a deletion, and the refusal of the old release after format 6.

**Left to do.** The browser store still reads the locks and records of earlier libraries. They go with its redesign, which has to migrate them.
