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

## Not reached

- At 30,000 writes/s, unpinned, p99 was 4.3 and 5.8 ms, at 226 and 229 µs.
- At 150,000 writes/s no CPU is idle: 146,000/s at 133 µs, with a p99 and a send lag of 2 s.
- One run of 35 s after 75 s, on a disturbed host, stalled once for 4 s. I have not found the cause.
- Some runs still had up to 149 disconnects. In the one whose reasons I logged, all 26 were outside the measurement, by clients that took a node for silent or stalled.
