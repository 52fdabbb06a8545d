# What a script's write costs

**Goal.** On `simple`, five times the writes of the faster of workerd and Rivet on the same cores, and half its p99 at 2,500 writes/s. Rivet has confirmed up to 26,000/s on 12 cores.

## First measurement

One run each on 32 cores, with Node.js 26 and before the changes below. The host was disturbed during Tenure's runs (455 s of waiting for CPUs), so they are lower bounds.
Tenure had three nodes, 16,384 writes in flight, and 8 s after a warm-up of 15 s. No run read the boards back, and no answer was wrong.

| System | Writes/s | CPU a write, µs | Cores of the workers' main threads |
|---|---|---|---|
| workerd with threads, unreplicated, an insert without an index | 8,633 | 601 | |
| Tenure, keys | 163,000 | 117 | 6.2 |
| Tenure, rows with a primary key | 73,000 | 271 | 6.9 |

workerd's p99 at 2,500/s was 5.8 ms. Tenure's 18.7 ms was taken under the same disturbance, and says nothing.

The busiest board has 13% of the writes, and its worker about 17%. So one worker's time for a write bounds the cluster: 45 µs allows 130,000/s.

## The worker alone

A stand-in for the node sent 120,000 writes to 42 boards, three quarters to one. The figures are CPU time a write on a loaded machine, in two runs.

| Board | Main thread before, µs | After | All threads before | After | Memory before, MB | After |
|---|---|---|---|---|---|---|
| Keys | 25.9, 22.0 | 20.7, 17.0 | 33.3, 27.3 | 23.6, 19.5 | 188 | 148 |
| Rows | 68.2, 55.4 | 47.7, 52.3 | 81.6, 66.0 | 58.5, 61.9 | 167 | 162 |

The changes were timed only together. Their shares of the profile:

| Change | Before | After |
|---|---|---|
| The tree of keys is built by the first listing | 14% | 0 |
| Small values are strings instead of arrays outside the heap | 6 to 8% | about 3% |
| A synchronous handler needs no promises | 3 to 4% | under 1% |
| Pages are compared eight bytes at a time | 22% | 11 to 15% |

**What failed.** Building a commit's JSON by concatenation moved its time to the flattening of the strings, and was reverted. A larger or smaller young generation and a
single-threaded collector changed nothing beyond the noise. A closure with a name costs a property definition, because the bundler keeps names: 8% of a write until they were removed.

## Cloudflare's style: an entry, plain sockets and SQL

**Goal.** 240 µs for a whiteboard write with its 2.4 cursors, at 6,000 writes/s on three CPUs and a p99 of 50 ms; and 200,000 writes/s on `simple` with SQL. **Both are missed.**

### Where a write's time goes

Three nodes shared three CPUs of a virtual machine with 32 cores, with Node.js 26 and 1,600 boards. A generator in C measured 7 s after 53 s of load, and did not check the content of answers.
The builds alternated three times. Cells are µs of CPU for a write, as the range of those runs.

| Threads | `b760fb52` | `d46b89f6` | With ephemeral cursors, `73a93bfd` | The same at 12,000/s |
|---|---|---|---|---|
| Shards | 71 to 92 | 147 to 163 | 162 to 167 | 60 to 62 |
| Workers' main threads | 83 to 99 | 105 to 109 | 87 to 90 | 56 to 60 |
| Log and journal | 49 to 57 | 86 to 94 | 81 to 87 | 35 to 40 |
| The workers' readers and writers | 17 to 21 | 21 to 23 | 17 to 19 | 10 to 11 |
| The JVMs' compilers | 92 to 112 | 57 to 64 | 54 to 75 | 37 to 39 |
| Other | 73 to 87 | 46 to 53 | 53 to 63 | 41 to 43 |
| **All** | **419 to 432** | **470 to 497** | **457 to 495** | **242 to 251** |
| Confirm p99, ms | 5,828 to 6,604 | 165 to 248 | 129 to 193 | 1,520 to 2,586 |

`b760fb52` was still behind from its cold start, and confirmed 6,700 to 7,000/s from a backlog, so its batches were large. The last two columns had a batch interval of 12 ms.
At 12,000/s, 10,000 to 11,400 writes/s were confirmed within 1 s.

**What stands in the way.** Every column uses all three CPUs. Twice the writes take *less* of the shards' time, so the cost is that of an iteration, and not of an event:
each thread runs as often as it gets a CPU. Loops lengthen their interval only on a node with four or more shard threads ([pacing](pacing-at-saturation.md)), and these nodes have one.
That is the next experiment. A relay in C, which stores nothing, needs 112 to 151 µs for this load.

`bin/benchmark plain-whiteboard --warm-up 42s --duration 10s` checks every answer. On three CPUs no run of either build ended within the 88 s that it was given. On six CPUs, where the generator's lag of 2 to 20 ms at p99 counts in the latencies:

| Build | CPU a write, µs | Confirm p50, ms | Confirm p99, ms |
|---|---|---|---|
| `b760fb52`, whose first run did not end in time | 921, 939 | 16, 30 | 75, 191 |
| `fdd2c1a3` | 834, 858, 855 | 10, 12, 11 | 51, 101, 49 |
| The same without the batch interval, on other CPUs | 882, 883, 882 | 21, 22, 16 | 123, 189, 75 |

The first run of the last two rows was ended before its exit code; the others exited with 0.

### `simple` with SQL

`tenure bench-local --rates 20000,max,2500 --in-flight 8192` on all 32 cores, for 6 s after 4 s at each rate, with new seeds. Every confirmation was checked, and no board was read back.

| Build | Saturation, 1,000 writes/s | CPU a write, µs | p99 at 2,500/s, ms |
|---|---|---|---|
| `b760fb52` | 56, 92, 92 | 388, 245, 242 | 5.8, 6.1, 5.5 |
| `73a93bfd` | 120, 121, 137 | 177, 181, 163 | 7.4, 5.8, 5.2 |

### Each change

| Change | Gain |
|---|---|
| One operation for a page's changes, a frame from one buffer, and no empty fields | The worker alone, one run each on a loaded machine: from 43 to 32 µs for a row with Node.js 26, and from 53 to 38 with Node.js 20; 578 bytes instead of 797 |
| The node copies a page once for a write, instead of once for each range | About 2 copies of 4 KiB instead of 6. Not timed alone. |
| One immediate for a task instead of two | Within the noise |
| An upgrade activates its object on the accepting node | No socket forwarded instead of 38%, in one run each. Not timed alone. |
| Socket messages wait up to 4 ms for a batch on a busy node | 3 to 5% of the CPU time on six CPUs, and so it stays. None on three: 470 to 497 µs, against 484 to 495 without it. A later series with 12 and 24 ms had the same CPU time, and a p99 of 212 to 922 ms. |

I had expected the batch interval to halve the cost. It batches only the path behind the worker, while the shard still polls and sends at its own pace.

**Which fix cost SQL a fifth.** The worker alone ran each of the 22 commits that changed it between `c1523f93` and `ea657ae4`, four times, on a loaded machine. The best run rose from 26 to 40 µs with `94fb7a9e`,
which checks the stack before each statement and tracks savepoints and writes. `f8be7298`, which shrank that check, took it from 38 to 31. No later commit stands out from the noise, and `b760fb52` has 33.
The rest of `94fb7a9e` is the likely remainder. One part of the later cost, a named closure in each commit, is gone.

### Not built

- **One commit for consecutive events.** A `tenure.v1` Send needs a record of its own, with its outcome, and any prefix of the records can survive a crash. Pages in the first or the last
  record would lose or repeat writes, so this needs a record with several messages. Plain messages could share a commit, but a board has about four writes a second. It is the main remaining step for `simple`, where SQLite's commit was a fifth of the worker.
- **Output without a turn.** Turns were about a fifth of a shard's profile, so cursors would save about 20 µs a write, at the price of a second path around the turn's checks.
- **The pipe on the shard's thread,** for at most the 21 µs of its two threads; and a binary encoding, beside the JSON that earlier bundles need.
