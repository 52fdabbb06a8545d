# Where a commit's time goes, and whether syncs stay on the log's loop

## Problem

At 75,000 `whiteboard` writes/s a commit took about 2.5 ms of a median confirmation of 3.8 ms, although the device reported
0.11 ms a request. That figure is not a sync, which takes 0.3 ms at the median.

## Options

Timers at each hop, on three nodes of 7 CPUs each. Each column is one run of 20 s and 12 s, and the hops are from one node and
one interval of 5 s. Cells are median/p99 in ms.

| | Syncs on the loop | On the disk's thread | The same, log not paced | On the loop, 30,000/s |
|---|---|---|---|---|
| Shard to log | 0.26/4.5 | 0.16/1.3 | 0.05/0.7 | 0.20/1.0 |
| Append to two disks | 1.44/6.6 | 1.18/4.0 | 0.76/3.0 | 0.97/2.0 |
| Append to commit | 2.14/8.5 | 1.52/5.1 | 0.99/4.0 | 1.20/2.5 |
| Log to shard | 0.31/2.2 | 0.28/1.4 | 0.27/1.3 | 0.22/0.8 |
| One sync | 0.32/1.8 | 0.31/1.7 | 0.29/1.2 | 0.26/0.5 |
| Syncs a second | 1,409 | 1,589 | 2,113 | 2,393 |
| **Confirmation, whole run** | 2.8/8.7 | 2.9/8.3 | 2.7/8.4 | 2.4/5.8 |
| CPU a write, µs | 153 | 158 | 177 | 229 |

The last column has no CPU partitions. The host delayed the first run's CPUs by 22 s in total, and the others' by under 3 s.
The first column's hops leave almost nothing of the client's median, so its interval was probably worse than its run.

## Choice

No change. The hops shrank, but the clients' figures differ by less than runs do, and both variants cost CPU.

## Wrong guess

I expected the pacing not to matter, because a sync lasts longer than its interval. With syncs on the disk's thread it adds
0.6 ms, because the loop can sleep before each of a commit's events: the batch, the append, the sync's end and the acknowledgement.
