# A format is enabled by its first use

## Problem

Until an operator ran `enable-format`, a deletion wrote a tombstone without applied work, and a purge kept stored answers. Four expected failures came from these
variants, and each new format would have added more.

## Options

| Option | Result |
|---|---|
| Keep a variant for each format | The bugs above. |
| Enable when the last node is upgraded | The variants remain for the mixed fleet, and no rollback is left afterwards. |
| Wait for `enable-format` | An operator who forgets it erases nothing. |
| Wait, and enable on demand | Chosen. A cluster that erases nothing keeps its rollback, and `--max-format` keeps it for any cluster. |

Nodes and commands share `FormatProposal.enableFormat`. Concurrent callers reuse a stored proposal, so they cannot keep invalidating each other.
That is sound because each lists the members after it has read the proposal.

`enable-format` also refuses while a node is down. An operation does not wait for such a node, because a dead machine would block erasures without end.
If it returns with the earlier release, it exits and names the format.

A starting node enables format 4, and the lowest peer protocol is 4. That deleted the writers of formats 2 and 3, at the price of a full stop for an upgrade from 0.2.0.

## Wrong guesses

- **Waiting after the object has stopped** would block a shutdown, which the rolling upgrade needs. A deleted object waits while it still runs, and can be released.
- **A permanent flag for "the format is needed"** would let a refused command end the rollback hours later. Each waiter now repeats its request.
