# What the fixes after 0.3.0 cost

## The first fixes

**Method.** `bin/benchmark whiteboard-partitioned --duration 30s` with a new seed for each run, on a virtual machine with 32 cores: 75,000 writes/s on three nodes.
`c1523f93` and `1a7be947` ran alternately. Every answer was checked, and every run exited with 0.

| Run | Build | Confirm p50, ms | Confirm p99, ms | Seen p99, ms | CPU a write, µs | PUTs and LISTs per 1,000 writes | Wait for the host's CPUs, s |
|---|---|---|---|---|---|---|---|
| 1 | `c1523f93` | 15.6 | 131.8 | 219.8 | 166 | 6.75 | 443 |
| 2 | `1a7be947` | 4.0 | 24.6 | 50.2 | 154 | 6.51 | 162 |
| 3 | `c1523f93` | 3.4 | 10.1 | 26.7 | 159 | 6.81 | 77 |
| 4 | `1a7be947` | 3.1 | 7.0 | 21.5 | 147 | 6.82 | 14 |
| 5 | `c1523f93` | 3.0 | 6.7 | 21.3 | 147 | 6.76 | 1 |
| 6 | `1a7be947` | 3.2 | 7.5 | 21.8 | 151 | 6.83 | 1 |

The first three runs measure the host's other tenants. In the last three, the fixes add 0.3 to 0.8 ms at p99 and up to 3% of CPU time, against one quiet run of the old build.
That is too few runs to tell a cost from noise.

## TypeScript objects

`bin/compare-peers tenure tenure-typescript tenure-sql` ran alternately on `c1523f93` and `ea657ae4`, on an otherwise idle virtual machine with 32 cores. No write failed.
A cell lists its runs in order. The first run of `ea657ae4` waited 110 s for the host's CPUs, and the others 11 to 38 s.

| Objects | Build | p99 at 2,500/s, ms | Saturation, 1,000 writes/s | CPU a write, µs | Stall after a kill, s |
|---|---|---|---|---|---|
| Java | `c1523f93` | 4.17, 4.23, 3.90 | 679, 814, 617 | 25.6, 21.9, 26.5 | 0.35, 0.28, 0.27 |
| Java | `ea657ae4` | 4.37, 3.81, 4.18 | 632, 714, 652 | 27.9, 25.2, 27.0 | 0.29, 0.25, 0.38 |
| TypeScript, keys | `c1523f93` | 5.74, 5.53, 5.72 | 328, 385, 342 | 66.2, 56.8, 62.4 | 0.25, 0.37, 0.27 |
| TypeScript, keys | `ea657ae4` | 6.15, 5.71, 5.56 | 289, 318, 313 | 76.5, 69.6, 71.1 | 0.36, 0.25, 0.29 |
| TypeScript, SQL | `c1523f93` | 5.84, 6.02, 5.88 | 127, 133, 120 | 175, 170, 190 | 0.40, 0.42, 0.33 |
| TypeScript, SQL | `ea657ae4` | 6.51, 5.78, 6.12 | 91, 103, 99 | 248, 222, 228 | 0.29, 0.29, 0.31 |

By the medians, scripts with keys lose 9% of their throughput and take 14% more CPU for a write, and those with SQL lose 22% and take 30% more. Those ranges do not overlap.
The Java ranges do. Which fix costs what was not profiled. The other systems were not run again.

## Java objects after the last fixes

`c1523f93` and `d06fdfcb` ran alternately on such a machine, with a new seed for each run. Every answer was checked, and every command exited with 0.

```sh
bin/benchmark whiteboard-partitioned --duration 45s
bin/benchmark failover --warm-up 30s --fault-duration 5s --trials 3 --skip-reference
bin/benchmark cold-open
```

| Run | Build | Confirm p50, p99, ms | CPU a write, µs | PUTs and LISTs per 1,000 writes | Slowest write of each kill, ms | Cold opening p50, p99, ms | Wait for the host's CPUs, s |
|---|---|---|---|---|---|---|---|
| 1 | `c1523f93` | 5.4, 24.0 | 173 | 6.95 | 310, 266, 274 | 157, 342 | 154 |
| 2 | `d06fdfcb` | 3.2, 7.7 | 158 | 7.05 | 248, 261, 288 | 157, 432 | 3 |
| 3 | `c1523f93` | 498, 8,495 | 118 | 6.93 | 2,434, 499, 450 | 178, 346 | 3,918 |
| 4 | `d06fdfcb` | 3.1, 7.2 | 149 | 7.18 | 326, 280, 336 | 154, 323 | 489 |
| 5 | `c1523f93` | 3.3, 8.1 | 160 | 7.12 | 294, 279, 279 | 164, 348 | 14 |
| 6 | `d06fdfcb` | 3.7, 9.6 | 166 | 6.85 | 329, 294, 306 | 153, 326 | 35 |

Runs 1 and 3 measure the host's other tenants, so the old build has one quiet run. Its figures of the steady state lie within the new build's range, which shows neither a cost nor a gain.
The p99 in the seconds around a kill may have risen: it was 32 to 138 ms, with a median of 77, against 20 to 101 ms, with a median of 33, in runs 1 and 5.
