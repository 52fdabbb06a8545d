# Longer loop intervals at saturation, and what bounds the tail

## Problem

At 150,000 `whiteboard` writes/s on one machine, p99 was about 1 s. About 48 shard threads ran for 12 cores' worth and waited for 30, and the generator was starved too.
At 75,000/s the p99 of every quiet second was 7 to 9 ms, against a goal of 5.

## Method

A temporary build stamped each batch at every stage, and switched variants inside one cluster on 32 CPUs. It also set the threads' scheduling attributes from outside.
*In the node* is from the iteration that reads a write to the one that learns of its commit. Steal is the CPU time that the host took. **Most series had much of it.**

## Saturation

The first series has one slot of 6 s for each variant, in this order, with a steal of 43 s. The cluster was overloaded from its start, so the first rows also drain a backlog.

| Shards' and log's intervals, ms | Threads a node | Other | p50, p99, ms | p99 in the node | Shards' wait, cores |
|---|---|---|---|---|---|
| 2, 1 | at most 3 | Frames of 50 ms | 351, 10,533 | 95 | 8 |
| 2, 1 | at most 3 | The same, and longer scheduler slices | 116, 6,881 | 130 | 7 |
| 2, 1 | at most 2 | Frames of 50 ms | 95, 1,498 | 65 | 3 |
| 4, 1 | | Frames of 50 ms | 108, 667 | 58 | 18 |
| 2, 1 | at most 3 | | 106, 1,505 | 89 | 8 |
| 1, 0.5 | at most 3 | | 90, 1,009 | 32 | 8 |
| **2, 1** | | | 68, 317 | 32 | 26 |
| 0.6, 0.3 | at most 3 | | 62, 458 | 53 | 6 |
| 0.6, 0.3, as before | | | 116, 1,162 | 143 | 24 |

The final rule then alternated with the earlier one, in slots of 10 s. Cells are p99 at the client and in the node, in ms, and the logs' wait in cores.

| Slot | Cluster with a steal of 637 s | Cluster with a steal of 978 s |
|---|---|---|
| 1 | Before: 4,070; 303; 4.1 | After: 23,275; 887; 2.2 |
| 2 | After: 2,475; 104; 2.3 | Before: 14,568; 209; 4.1 |
| 3 | Before: 4,369; 361; 3.7 | After: 7,695; 181; 2.9 |
| 4 | A factor of 6: 822; 54; 1.5 | Before: 2,974; 115; 3.6 |
| 5 | After: 358; 37; 1.6 | The load had ended |

The second cluster drained a backlog throughout, and shows no gain in latency. The logs' wait was lower with longer intervals in every pair.

## Choice

While a node's shards have four or more threads, both intervals grow by a factor of up to 3.3 between 75% and 85% CPU utilization. The thread count keeps a light node fast on a machine that
others saturate. The bounds lie between the utilizations at 75,000 and 150,000 writes/s, and no rate between those was measured. **No whole run on a quiet host has timed the rule.**

Threads get no cap. The slots with one had the longest tails, perhaps because a node with fewer threads gets a smaller share of the CPUs.

The log's tick also no longer weighs the unindexed entries ten times a second, which was a fifth of its CPU time in a profile. That was not timed by itself.

## Lower rates

At 30,000/s on a quiet host, with a p50 of 1.9 ms and a p99 of 3.9:

| Stage, mean ms | All writes | Slowest 1% in the node |
|---|---|---|
| Since the shard's previous read | 0.50 | 0.6 |
| Turn | 0.05 | 0.1 |
| Shard to log | 0.05 | 0.3 |
| Append to commit | 0.94 | **2.4** |
| Log to shard | 0.22 | 0.6 |

| Event in any process, over all variants | A second | Overlaps the slowest 1%, % | By chance |
|---|---|---|---|
| A sync over 1.5 ms | 13 | 27 | 6 |
| A log's iteration with over 1 ms of CPU | 10 | 27 | 4 |
| The generator lags by over 2 ms | 22 | 15 | 2 |
| A shard is off its CPU for over 2 ms | 4 | 12 | 2 |
| A zero fill | 1 | 11 | 4 |
| A batch over 100 kB | 2 | 9 | 1 |

A commit needs three logs and three syncs, so each of these delays the writes of all nodes. None explains more than about a fifth of the slowest writes.

These variants were not adopted. Cells are the p99 in ms of three to five slots of 2 s together. At 75,000/s only some slots were free of steal, so that column has each variant's best slot in two series.

| Variant | `simple`, 2,500/s, two series | 30,000/s | 75,000/s, partitioned |
|---|---|---|---|
| **Defaults** | 3.0; 3.0 | 3.9 | 6.7; 6.9 |
| Shards not paced, or at 250 µs at 75,000/s | 3.8 | 3.7 | 8.2 |
| Log not paced | | | 8.6 |
| A sync's end wakes the paced log | | | 10.4 |
| Syncs on the log's loop | 3.7 | 4.9, with 1.9 cores fewer | |
| Threads split at 55% | | 4.1 | 7.8 |
| A scheduler slice of 1.5 ms for shards | 3.7, not paced | 4.9 | 7.7, with the log at nice -10 |
| Compiler, collector and background threads in the idle class | 2.5; 2.8 | 3.1, with that slice and shards at 100 µs | 6.7 |
| The same threads at nice 5; at nice 10 | 3.0; 3.0 | | 6.1; 7.5 and 7.8 |
| Only the compiler in the idle class | 3.4 | | 5.9; 7.4 |
| Log and disk thread pinned | 4.2, on one CPU | | 10.2, on two, log not paced |
| No read pacing, and answers get 8 times the budget of other output | | | 7.5; 5.6 with shards at 250 µs |

I expected a longer slice for the shards to let the log preempt them, and pinning to remove its waits. Neither lowered p99. The idle class may gain 0.2 to 0.8 ms, but a starved
collector thread delays safepoints, and a mass restart depends on the compiler. The last row deserves a series on a quiet host.

## What bounds the rest

- **150,000/s on one machine is bound by CPU.** With frames of 200 ms and paced clients, the nodes take 16 to 18 cores, the generator 9 and the emulator 1. With usual frames the generator took 13 against
  the relay, whose own p99 is 60 ms. Overloaded shards also make their clients send every 100 ms, which is most of the median. A p99 of 20 ms needs more machines.
- **At 75,000/s,** the relay's p99 of 2.3 ms and two syncs at their p99 of 1.2 to 1.8 ms add up to 4.7 to 5.9 ms. That is a sum of earlier measurements, and no measured roofline.
  Whole runs had 9.2 and 10.3 ms, over 1.5 times as much, so **this miss is not within 1.3 times a roofline.**
- **At 2,500/s,** a commit takes 0.7 to 0.8 ms on average and 2.1 to 2.2 in the slowest 1%, where a sync has a p99 of 0.5. Rare long syncs and log threads without a CPU overlap those writes most often.
