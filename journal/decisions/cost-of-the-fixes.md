# What the fixes after 0.3.0 cost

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

**Not measured.** Runs of three minutes, failovers, and TypeScript objects, whose input gate and store have changed most.
