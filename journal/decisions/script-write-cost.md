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

**Not tried.** SQLite itself is under a quarter of a row's cost. An insert makes six operations and 850 bytes, which the worker encodes and the node applies one by one; one
operation for each page would save part of that. The threads that read and write a worker's socket take a tenth of the CPU, and add two wake-ups to each write.
