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

Runs differed by more than the variants did. A second series therefore switched the variant every 2 s inside one warm cluster, in random
order, three to five times each. Cells are the medians of the seconds' p50 and p99 of a confirmation in ms, and the nodes' cores.

| Syncs, log's loop | `simple`, 2,500/s | `whiteboard`, 30,000/s | 75,000/s, disturbed host | Saturation, 1,000/s |
|---|---|---|---|---|
| On the loop, paced | 1.20, 3.6, 1.9 | 2.13, 5.0, 7.0 | 4.2, 13, 13.8 | 740 |
| On the loop, not paced | | 2.05, 4.9, 7.1 | | |
| The same, shards not paced | 1.02, 2.5, 1.8 | | | |
| Disk's thread, paced | 1.29, 3.8, 2.0 | 2.34, 4.7, 8.8 | 4.6, 34, 14.6 | |
| **Disk's thread, not paced** | | 1.89, 3.7, 8.6 | 3.9, 15, 14.7 | 575 |
| The same, a mark always offered | | 1.83, 3.9, 8.6 | 4.1, 33, 15.1 | |
| The same, two disks without marks (an unsafe bound) | | 1.66, 3.5, 8.6 | 3.9, 23, 14.3 | 634 |
| The same, the log polls | | 1.81, 4.8, 10.7 | | |
| Disk's thread, nothing paced | 0.96, 3.4, 2.6 | 1.55, 3.4, 9.3 | 4.2, 21, 15.7 | |
| The same, a mark always offered | 1.11, 4.0, 3.1 | | | |
| The same, two disks without marks | 0.89, 2.9, 2.3 | | | |
| The same, the log polls | 0.69, 2.4, 4.3 | | | |

Seconds at saturation ranged from 15,000 to 1,137,000 writes, so that column decides little. With touched heaps it was 902 against 675.

## Choice

Syncs on the disk's thread, and a log that is not paced. It takes 1.3 ms off p99 at 30,000/s, and in the first series it halved the commit
at 75,000/s. It costs 52 µs of CPU a write at 30,000/s, and 12 to 24 at 75,000/s, and it may lower saturation. The main job is latency at peak.
It also deletes the blocking calls of a loop, and the replacement of the log's thread after a slow sync. 0175f63d2 is the last commit with them.

Always offering a mark gains nothing under load and costs 0.15 ms at a light one. Even a commit on two disks would gain only 0.2 ms.

At 2,500/s no variant explains a p99 of 3.6 ms: the commit's is 2.0, and the two hops around it have 0.6. The shards waited for a CPU for 0.1 to 0.2 s a
second on an idle machine, perhaps behind the generator's polling thread. That is an inference.

## Wrong guess

I expected the pacing not to matter, because a sync lasts longer than its interval. With syncs on the disk's thread it adds
0.6 ms, because the loop can sleep before each of a commit's events: the batch, the append, the sync's end and the acknowledgement.
