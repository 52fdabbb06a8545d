# The fault runner

**Problem.** The simulation runs the core, but not the sockets, TLS, files, SDK, heap or client timeouts.
Something has to break real processes and judge the result from the clients' side alone.

## The checker replays instead of searching

A general linearizability search is exponential, and unnecessary here: every answer carries its
position, and clients resend until they are answered. The confirmed writes are therefore the whole
history, in a known order. The checker replays them and compares each reply, read, change and state, and
checks the order against real time, in O(n log n). A write that is applied twice shows as a change at a
position that nobody had confirmed, and in the counters' replies.

Beyond the budget some outcomes are unknown, so a board with a divergence gets weaker checks. I considered
reading the true history from the bucket to keep the replay, and rejected it: the system under test would
supply its own reference.

I first assumed consecutive sequences, which would have made gap detection trivial. The host also logs
records that change no key, so gaps are found through the replay.

## Partitions

| Option | Why not |
|---|---|
| A TCP proxy before each peer port | On loopback and under TLS it cannot tell who is connecting, so it cannot cut one link. |
| A network namespace for each node | The nodes would listen beyond loopback, which changes their access rules. |
| One namespace, one group id for each node, nftables | Chosen. The output hook marks packets by group id, and the input hook drops them, so the sender sees only silence. |

It needs root. Without root the four scenarios that use namespaces are reported as skipped.

## Can it fail?

The checker's unit tests passed, so I expected a broken build to fail too. I patched one rule at a time in
the real jar, and two of three mutants survived:

| Mutant | First result | Why | After |
|---|---|---|---|
| Output does not wait for the commit | caught by `single-node` (P4) | | |
| Deduplication state is not in the record | survived `paused-owner` | A write is applied but unconfirmed for about a millisecond, and at 400 calls/s a fault rarely hits that. | Half of the sockets now leave right after one write in eight, for up to 1.5 s. Caught by `swapped-disks` (P6). |
| A read needs no barrier | survived `paused-owner` | Presumably the resumed owner learns of its fence before it serves a read. | The new `unaware-owner` cuts an owner off from its peers and the bucket. Caught: the old owner told clients that their newer positions had diverged (P4). |

Reconnecting at once after the write did not catch the second mutant: the resend reached the same owner,
which still had the state in memory.

## What it found

The first full run passed 34 of 37 scenarios, with no wrong answer in any. The machine's load average was
50 to 90 throughout, so the times below are rough.

**An isolated gateway held its clients forever** (`isolated-owner`). The node gave up its boards
correctly, but went on answering pings while it could reach no owner. Its clients saw a live node and
waited for the 120 s of the timeout. An isolated node now closes such sockets with `unavailable`.

**Isolation was noticed too late.** With that fixed, the slowest write in a partition took 5.9, 7.5 and
5.6 s, against about 2.2 s for a paused node. A node declared itself isolated only after two lease
renewals of a peer, and meanwhile claimed boards that nobody could reach (617 epoch changes in a trial
that should have had about 330). I first meant to close sockets whenever no peer answers, but that would
also hit the survivor of a real double crash. Being fenced is proof that a peer is alive, and arrives after
about 1.2 s. Using it gave 2.1, 2.8 and 2.9 s (at half the rate, on 300 boards).

**A node without peers and bucket held its clients forever** (`unaware-owner`). It sees neither a renewal
nor its own fence. The first fix counted it as isolated once its lease had expired. Releasing its objects was not
enough to free their local sockets, because their output never passes the gate, so the gateway closes all
of its sockets itself. That left those clients waiting for one lease duration, because acting on a second of
peer silence would release every object in a short outage. The node now acts once its peers have been lost for 2 s and
a renewal has been unresolved for 2 s: 3 to 5 s in all. An early renewal would save up to 2 s, but would race with the
followers' revocation in every ordinary partition. "Every peer is lost" became "none answers": the ring is watched in
doubling rounds of 3 s, which by calculation take 13 s on 60 nodes.

**A quiet log retained a busy log's journal files** (`bounded-disks`). A node ran out of heap right after
a restart. My first guess was G1's handling of 1 MiB arrays; with 4 MiB regions it still failed, and the
collector's log showed 708 MB live a second after the start. Files are shared by all logs, a quiet log
checkpoints only every 10 minutes, and so its few entries kept every file: 673 MB on disk after 600 MB of
writes. The loader reads them all. At 15 MB/s that would have been 9 GB, and a crash loop.

| Option | |
|---|---|
| Store each copy's floor, and trim while loading | Bounds the heap but not the disk, and changes the format. |
| Make quiet logs checkpoint early | The quiet log belongs to another node, and it costs bucket requests. |
| Write the quiet copy's entries again, from memory | Chosen (`Relocation`). It starts when the old files exceed twice the retained bytes, and bounds both. |

**Boards moved as a long outage ended** (`long-outage`, in one of three runs). Four epochs changed with no
fence and no closed socket, which leaves only rebalancing; I did not catch it in the act. The backlog that
runs after a pause looks like load, so a node now moves nothing for a minute after one.

**Two failures were the scenarios' own.** `evict-and-wake` expected boards with open sockets to be
released; they keep their claim by design, so the load now disconnects, and the assertion is unchanged.
`corrupt-journal` also damaged the disk's identity file, and the node rightly refused to start.
A review of that correction found that no test then damaged the identity file; `corrupt-identity` does.

**A slow-follower trial ended with a clean shutdown that nobody had asked for.** A node shuts down for a drain
request, for SIGTERM, SIGINT or SIGHUP, and for `System.exit`; it now logs which. This trial keeps a node stopped
for two thirds of the time, and the kernel sends SIGHUP to a process group that is orphaned while one of its members is
stopped. A launcher that exits at that moment reproduced the symptom: one node logged `signal SIGHUP`, and the trial
aborted. Two attempts with a shell as the launcher did not, for a reason I did not find. The original logs were gone, so
this is a sufficient cause, not a proven one. `bin/fault-run` now ignores SIGHUP, and the same launcher left the trial intact.

**Retries in an outage had no rate bound** (found while writing `OutageBacklogScenarioTest`). The request limiter bounds
the concurrency, which I had assumed to bound the rate too. With 3,000 waiting activations and a bucket that answers 503
at once, three simulated nodes sent 6,700 requests a second. After 64 failures in a row, a failed attempt now keeps its
slot for 20 ms, which gives 600. A longer hold would make requests for working keys queue behind failing ones.

**A full log never drained** (`bounded-disks`, the one failure among 42 scenarios on `51cb7ae`). The owner's log stood just
over its limit with everything uploaded, and its floor did not move for 120 s. Objects lag the checkpoint target, and
the target of a log that cannot grow does not advance. `0cb32d9` removes the lag while the log is full.

**Three nodes ran out of heap in turn** (`bounded-disks`, the one failure among 42 scenarios on `627ede5`). One node exited
during the writes of 1 MiB, and the other two during the recoveries that followed. Five more runs with the collector's log
passed, and show how little room that build has in a heap of 768 MB, for a board of 4 MB:

| Collector | Runs | Largest heap after a full collection |
|---|---|---|
| G1 with regions of 1 MiB, where each such array takes two | 2 | 752 MB |
| G1 with regions of 4 MiB | 2 | 446 MB |
| ZGC | 1 | Not measured; the heap filled, with 74 allocation stalls |

The limit of an eighth of the heap applies to each log. The likely cause, which no heap dump has confirmed, is that the
copies of closed logs and their decoded tails come on top of it: a recovering node holds about five logs at the limit.
The limit is now a sixteenth of the heap. There is still no budget for the sum. `bounded-disks` and `log-limit` then passed
three runs each, which is weak evidence, since five runs without the change had passed too.

## Long runs

| `random-mix` | Episodes | Socket writes | Violations | Build |
|---|---|---|---|---|
| 60 minutes | 330 | 546,152 | 0 | before all of the fixes above |
| 42 minutes | 228 | 382,783 | 0 | with the first isolation fix and the relocation |
| 20 minutes | | 354,340 | 0 | `f86bdc6`, with the load that resends |
| 20 minutes | | 355,475 | 0 | `3fd101f`, with the sector checksums |

The first two used the load from before the mutants, which resent few applied writes. Neither could have found the
isolation defects, because an episode heals its partition before it asks for progress.

## The failure that each scenario reproduces

| How systems of this kind have failed | Scenario |
|---|---|
| A restart after a fence uploads beyond a gap | `restart-after-fence` |
| A woken object overwrites its own history | `evict-and-wake` |
| A long outage uses up the grace for late disks | `late-mass-restart` |
| Disks are looked for under old names and addresses | `swapped-disks` |
| Lost positions are reused, and clients are not told | `declared-loss`, `late-salvage` |
| An empty replacement disk votes | `old-disk-returns` |
| Runs of 409 fence a node | `conflict-runs`, `ambiguous-writes` |
| Two failed renewals end a lease | `short-outages` |
| A large tail never finishes its transfer | `large-tail` |
| Follower logs are never trimmed | `bounded-disks`, `full-disk` |
| A restore starts over for each request that times out | `long-history` |
| A half-broken node or zone keeps its clients waiting | `large-packets-lost`, `one-way-loss`, `blocked-lane`, `lossy-node`, `zone-loses-peers`, `zone-loses-uplink`, `large-uploads-fail`, `denied-operations`, `slow-cpu`, `slow-disk` |
| A silent owner keeps its objects | `paused-owner`, `paused-fleet`, `isolated-owner`, `undialable-owner`, `unaware-owner`, `partial-partitions`, `node-without-bucket` |
| Activations starve lease renewal | `mass-activation` |
| An idle owner keeps a follower that has left | `idle-ensemble-change` |
| A late renewal, or a drain during a failed restore, drops a tail | `late-renewal`, `shutdown-in-failed-restore` |
| The store ignores preconditions | `ignored-preconditions` |
| Writes after a restore are not backed up | `rebuild-from-bucket`, `rolling-replacement`, `single-node` |
| The fence is collected while its writer is paused | `paused-owner` |
| A damaged replica cuts off confirmed writes | `corrupt-journal`, `corrupt-identity`, `rolled-back-disk`, `wipe-in-outage`, `wipe-in-outage-of-two` |
| One hung replica blocks recovery | `hung-follower` |
| Replacing replicas while uploads stall loses log | `stalled-uploads` |
| A crash during a trim or a recovery leaves a gap | `crash-loop`, `bounded-disks` |
| A disk or a peer joins the wrong cluster | `foreign-disk`, `foreign-peer` |
| Two nodes run on copies of one disk | `duplicate-disk` |
| The backlog of an outage exhausts the memory | `log-limit`, `disk-backlog` |
| A new fleet waits for members that are all dead | `subset-returns` |
| The store is down for long, or for writes only, and returns slowly | `long-outage` |

An hour of `random-mix` on commit `3d10389` had 1,063,221 writes, 2,255 epoch changes and no violation.
