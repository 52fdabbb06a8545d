# Where the tail at 75,000 writes/s comes from

## Problem

`whiteboard` had a confirm p99 of 91 to 116 ms in every second. The shards' threads waited for a CPU for 7 cores' worth, although 6 of 32 were idle.

All figures are from a virtual machine with 32 CPUs, 12 s after 20 s of warm-up, **one run each** unless stated, without the read-back. Such a run ends before
the first checkpoints. Steal is the time that the host took, in cores. Lags are the generator's p99 in sending and in reading.

## Causes

1. **The generator was most of it.** In a run with a p99 of 98 ms, its lags were 36 and 62 ms. It needs 100 µs a write, two thirds of it in the kernel.
2. **42 busy threads shared 32 CPUs,** and this kernel packs waking threads onto CPUs that are already busy.
3. **The host.** The default placement had a p99 of 86 ms with a steal of 2.6, and of 20 to 24 ms with none. Series on different hosts cannot be compared.

## Placement

| Placement | Steal | p50, p99, ms | Lags, ms | CPU a write, µs | Shards' wait, cores |
|---|---|---|---|---|---|
| None, 15 generator threads | 0 | 3.8, 24 | 6.5, 15 | 200 | 5.6 |
| None, 12 threads | 0 | 3.9, 20 | 5.1, 13 | 191 | 3.6 |
| None, 8 threads, which saturate; 5 shards | 3.5 | 19, 79 | 21, 68 | 193 | 0.3 |
| `SCHED_RR` for loops and generators | not read | 48, 502 | 5, 12 | 227 | not read |
| 11 pinned threads; nodes share 21 CPUs | 2.7 | 6.6, 52 | 3.0, 7.5 | 198 | 7.1 |
| 10 threads share 10 CPUs; 7 for each node, 5 shards | 0 | 3.0, 14 | 3.5, 7.9 | 170 | 0.3 |
| 10 pinned threads; 7 CPUs for each node, 8 shards | 0 | 3.2, 11 | 0.4, 0.7 | 182 | 2.3 |
| **The same with 5 shards,** and [frame pacing](frame-pacing.md) | 0 | 2.8, 7.9 | 0.3, 0.6 | 153 | 0.3 |

The last row is `--partition-cpus`. It tunes the benchmark's machine and is no gain of the product, so it has its own definition, and `whiteboard` stays unpinned, with 12 threads.
The last CPU is left free because the disk's interrupts arrive there: a generator thread on it saturated. A node pins nothing, because it cannot know what shares its machine.

The generator now polls edge-triggered, since each poll reported its whole backlog again, and counts a large read by its size. Neither was timed by itself, and its cost stayed near 100 µs.

## The loop pool

- **Load is CPU time,** as a share of CPU time plus idle time. Plain CPU time would never split a thread that gets half a CPU and has a backlog.
  The watchdog splits only a thread that blocks in Java or computes. A thread that blocks in native code outside a turn now keeps its other loops waiting.
- **A pool wakes about 10,000 times a second:** the interval is 100 µs for each thread, from 200 to 600. Partitioned, the shards' wake-ups fell from 29,000 to 19,000/s, the CPU from 171 to
  153 µs and p99 from 8.7 to 7.9 ms. The median rose from 2.6 to 2.8 ms.

Both changes together, unpinned, in three alternating pairs of 10 s with the read-back:

| Pool | p50, ms | p99, ms | CPU a write, µs | Shards' wake-ups/s | Disconnects | Steal |
|---|---|---|---|---|---|---|
| Before | 9.6; 3.9; 3.5 | 68; 20; 27 | 188; 193; 191 | 33,000; 51,000; 50,000 | 0; 1; 6 | 3.7; 0.2; 0 |
| After | 4.0; 4.6; 3.7 | 23; 27; 12 | 186; 190; 180 | 31,000; 29,000; 31,000 | 0; 0; 0 | 0.1; 0.2; 0 |

The wake-ups fall by 40%. The differences in p99 and CPU are within the noise.

I expected CPU time to bring the thread count down. It stayed at 24: each of eight shards takes half a core, so no two fit on one thread.

## Background work

With 50 s after 30 s of warm-up, partitioned, p99 was 46 and 9.0 ms in two runs, and 19 ms with `SCHED_IDLE` for bucket, background and compiler threads. The order matches the time that
the CPUs waited for the host: 64, 1.5 and 15 s. In the idle class, bucket threads waited 2.7 cores' worth instead of 0.7. There was no visible gain for the risk of starved uploads, so
they keep nice 5 and have no CPU budget. Generational Shenandoah with huge pages gave 10.1 ms and 178 µs, but its smaller heap started the checkpoints earlier.

## Against the release

`whiteboard-partitioned`, three alternating runs of 3 minutes each, with different seeds.

| | 4cbd8af1 | bbd0bc97 |
|---|---|---|
| Confirm p99, ms | 878; 44; 278 | 11.5; 64; 8.2 |
| Seen p99, ms | 1,086; 71; 396 | 30; 104; 23 |
| CPU a write, µs | 180; 181; 170 | 167; 158; 150 |
| PUTs and LISTs for 1,000 writes | 10.3; 10.7; 10.6 | 9.6; 9.5; 9.7 |
| The CPUs' wait for the host, s | 1,048; 276; 1,094 | 49; 160; 61 |

The host disturbed the release's runs far more, so the latencies prove no gain.

## Pacing the log on a busy node

Once the log's loop had stopped sleeping between passes, which gains 1 ms of p99 at 30,000 writes/s, its threads took 2.2 cores at 75,000/s.
I switched variants every 2 s inside one unpinned cluster with 10 generator threads, four times each, on a quiet host. The p99 column has the quartiles of the seconds' p99.

| Shards | Variant | p50, ms | p99, ms | Nodes' cores |
|---|---|---|---|---|
| 8 | Log not paced | 2.7 | 7.6, 14.1, 39.7 | 14.2 |
| 8 | Threads merge up to 88% busy, and split at 97% | 3.0 | 8.2, 11.7, 27.3 | 14.0 |
| 8 | **Log paced at 300 µs** | 3.3 | 7.0, 7.6, 12.0 | 12.6 |
| 5 | Log not paced | 2.8 | 8.0, 10.9, 15.1 | 13.8 |
| 5 | Shards paced at 250 µs instead of 500 | 2.6 | 9.2, 11.6, 14.7 | 14.0 |
| 5 | Shards paced at 900 µs | 3.1 | 11.4, 12.9, 19.2 | 12.7 |
| 5 | **Log paced at 300 µs** | 3.2 | 6.8, 7.7, 9.7 | 11.9 |

So the log is paced while the shards have four or more threads. The final form has no timing of its own: both builds timed out on a starved host. I derived that threshold from the shards' CPU at the two rates, and measured no rate between them.
In every row, a thread sleeps only if its mean wait for input is under half of its interval. That bound used to be 100 µs for all intervals.

I expected to make 5 shards the default. With the paced log they save 5% of the CPU and have the same median p99, and they would cap a large node at five cores, so it stays 8.

## The slowest 1%

Nodes and generators recorded events of over 1.5 ms. For writes that took over 0.8 times the p99, the table gives the share that overlaps an event in any process,
and the same share for random intervals of equal length. The runs are those above, with all variants.

| Event | Events a second | 8 shards: slow, random, % | 5 shards: slow, random, % |
|---|---|---|---|
| The generator lags | not counted | 100, 82 | 89, 73 |
| A shard's pass, mostly on its CPU | 97; 43 | 71, 70 | 54, 35 |
| A shard's pass, mostly off its CPU | 35; 16 | 53, 57 | 38, 24 |
| A sync | 34; 33 | 66, 57 | 47, 39 |
| The zero fill of a journal file | 2; 2 | 24, 17 | 14, 13 |
| A paste over 100 kB | 3; 4 | 11, 13 | 8, 8 |

I had guessed pastes, and they are no cause. No single event is: the overlaps are close to chance. Unpinned, the generator's read lag is still 7 and 16 ms at p99, of 13.5 and 23.
The trace does not match an event to the write's own node, which weakens it.

## JVM options

Partitioned, 10 s after 18 s, one run each. The heaps of 12 GB started their checkpoints earlier, which counts against them.

| Options | p50, p99, p99.9, ms | CPU a write, µs | Shards' cores | Wait for the host, s |
|---|---|---|---|---|
| Defaults | 3.3, 16.3, 33 | 167 | 9.7 | 31 |
| ZGC, 16 GB, touched | 2.8, 9.1, 15 | 149 | 9.3 | 3 |
| Generational Shenandoah, huge pages, 12 GB, touched | 3.3, 11.6, 30 | 172 | 9.6 | 1 |
| G1, huge pages, compressed pointers, 12 GB, touched | 2.9, 16.5, 33 | 156 | 8.5 | 1 |

The defaults had 7.9 ms and 153 µs on a quiet host, so nothing here beats them, and they stay. G1's shards are cheaper, but five of its ten seconds had a p99 of 17 ms or more.

Background work got no CPU budget. With the S3 client on Netty, uploads, compression, the collector and the compiler take about 1 core of the nodes' 13.

## The roofline

The bare relay stores nothing, and does not lengthen its frames under load. One run of 10 s each, on a quiet host.

| Load | | p50, p99, ms | Seen p99 | CPU a write, µs | Generator's cores |
|---|---|---|---|---|---|
| 75,000/s, partitioned | Relay | 0.6, 2.3 | 18 | 140 | 8.0 |
| | Tenure, best run | 2.8, 7.9 | 24 | 153 | 6.3 |
| 150,000/s | Relay, 14 generator threads | 2.5, 60; typically 21 in a second | 105 | 109 | 12.9 |
| | Tenure, partitioned, 2 shards, 13 threads | 98, 834 | 927 | 104 | 8.2 |
| | Tenure, 3 shards, 11 threads | 90, 1,072 | 1,218 | 111 | saturated |

At 75,000/s the confirm p99 is 3.4 times the relay's, and the seen p99 1.3 times. The relay has no sync, whose p99 is about 1 ms.
At 150,000/s the relay itself misses 20 ms on this machine, and Tenure is 14 times slower than it. Neither miss is near the roofline.

## Not reached

- At 30,000 writes/s, unpinned, p99 was 4.3 and 5.8 ms, at 226 and 229 µs.
- The generator is no cheaper. Its Java time is spread over the client library's session, with no method above 5%.
- Three more runs at 75,000/s were spoiled by the host, with p99 of 45, 63 and 174 ms. A fourth, at 150,000/s with pinned generators, had 5 s, 92 µs and a steal of 4.2.
- One run of 35 s after 75 s, on a disturbed host, stalled once for 4 s. I have not found the cause.
- Some runs still had disconnects: 1,592 in the partitioned run at 150,000/s.
