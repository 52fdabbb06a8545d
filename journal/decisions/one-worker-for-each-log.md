# One recovery and one drain for each log

## Problem

Standbys, offers, tail servers and inheritances were all judged by elapsed time. A busy bucket or a slow start therefore multiplied the work, and
took the heirs away when they mattered most. On 60 machines, a restart read 2.2 GB of logs although all disks were there. A lost node's log closed 10.3 s after an outage.

## Design

- **Reports.** The worker appends a progress report to lease notices, where earlier releases ignore it. A standby's delay counts from the last report.
  A worker reports while it takes steps, or waits behind a congested bucket, and not in an outage, beside damage or while it waits for disks.
- **One supplier.** The disks have the same entries, so one at a time sends pages, the local one first. A page that takes over 1 s frees the permit and the other disks.
- **The owner's disk is waited for** if no process of the ensemble has survived, until no node has joined for 5 s. Its inheritance lasts at least as long.
- **Finishes go through the closer,** in batches. `succession.pml` already lets a finish land at any later time, so the model is unchanged.
- **One reader.** A tail server that fails is asked again. If no follower has an index, all nodes choose the same one, by what its journal covers, and that one drains.

## What each change gains

Simulated, with one seed unless said. Each row is a test's scenario.

| Change | Before | After |
|---|---|---|
| Three backlogs after a restart: parts written or read, for 80 segments | 209 | 77 |
| The same: frames of seals | 2,209 | 61 |
| 30 nodes start within 4 s: logs with an heir on their own disk (3 seeds) | 24, 23, 18 | 30, 30, 30 |
| Offers that take 0.3 s: heirs | none | a majority |
| 20 heirs: versions of the lease from the close through the drain | 21 | at most 4 |
| Tail servers that are silent for 7 s: reads of the whole log | 5 | 0 |
| A slow drain: nodes that run it | 2 | 1 |
| A restarted owner fails again: reads of its first log | 2 | 1 |
| One recovery cannot upload: other logs that its node closes in 2 minutes | 0 | 2 |
| 18 nodes restart: one node's reads of leases in 7 s | 18 | 2 |
| 900 idle sockets return through 100 requests/s: objects inherited; seconds until all run | 331; 70 | 712; 55 |

All together, in the overload simulation of six nodes, beside the limiter, the images and the new lookups; three seeds:

| Slowest write, s | Without | With |
|---|---|---|
| Restart | 9.2, 9.2, 21.8 | 10.7, 9.1, 9.0 |
| Zone | 2.5, 2.6, 3.3 | 3.1, 2.4, 2.6 |
| End of an outage | 6.2, 7.7, 8.9 | 6.7, 7.1, 7.8 |
| One node | 1.7, 2.4, 2.2 | 2.7, 2.1, 2.0 |

So six nodes that start within 2 s show one bad restart less, and otherwise noise. The log closed later after the outage (1.4, 1.8, 1.3 s against 1.0, 1.6, 1.2), perhaps because a standby no longer hedges it.
On an idle bucket, 60 kills of one of nine nodes closed the log after 169 ms at the median before, and 164 ms after; with three nodes, 171 and 172.

## Tried, and wrong guesses

- **Every duplicate yields.** A restarted owner then cancelled a follower's recovery that had one request left. Only a recovery with a backlog yields now.
- **Yielding without a limit.** A node whose uploads always fail reports after each of its starts, and cancelled the one node that worked. Each step yields once.
- **Restarting a stalled recovery at once** gave the other log one segment for each timeout. It now pauses for twice the timeout.
- **Indexing only the own log after a restart** was built and removed. Parsing 427 MiB takes 0.2 to 0.3 s, but a start no longer loads the other two copies.
- **Holding back all backlogs for a lost node's recovery** was not needed. With paced backlogs, its log closed 0.75 s after the outage on 60 machines.
  The fence's upload has the reserved priority; it had waited behind prefetches.
- **A shorter chain of requests in a restart.** From the start of the second disk to the close, the simulation takes 0.7 s: the claim of the disk, the lease, the member key, two listings, the final segment and the close.
  On 60 starved machines it took 4 to 5 s from the revocation. For the first 3 s no slot was read, so the seals waited, probably for the peers' handshakes.
- **Letting the drain skip inherited objects** would save two reads each. It would also stop checking their heads (R18), for a gain in the background only. Not built.

## Costs

- The objects of a node that does not return from a restart of all nodes wait until 5 s after the last join, at most 38 s.
- Alarms in the tails of objects that nobody requests wait for the drain, and so for up to 2 minutes of a backlog instead of 16 s. A drain that must read all segments waits 9 s, or up to 76 s on a congested bucket.
- A longer inheritance makes a second crash inside it more likely. Those objects are claimed first, with the tails of both logs.
- A node that reaches no tail server reads the segments after about 14 s instead of 6.
