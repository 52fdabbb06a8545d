# Measuring release 0.3.0

The manual has the release's own figures. This entry has the comparisons, the spoiled runs, and the figures of earlier builds that left the manual.
All runs of 0.3.0 were on virtual machines with 32 AMD EPYC cores. *Steal* is the sum of the seconds for which the cores waited for their host.

## Against `4cbd8af1`

`bin/benchmark whiteboard-partitioned`, three minutes each, in this order on one machine and under one generator. There was time for only one run of the old build.

| Build | Steal, s | Confirmed: p50, p99, p99.9, ms | Seen: p99, ms | CPU a write, µs | PUTs and LISTs per 1,000 writes | Packets to clients a write |
|---|---|---|---|---|---|---|
| `f2d300ee` | 9 | 3.1, 7.1, 42 | 22.8 | 156 | 7.3 | 5.2 |
| `4cbd8af1` | 2 | 2.5, 9.6, 32 | 21.1 | 180 | 10.8 | 6.6 |
| `f2d300ee` | 2 | 3.0, 6.2, 12.5 | 20.9 | 147 | 7.3 | 5.2 |
| `f2d300ee` | 3 | 3.0, 6.2, 11.5 | 21.1 | 148 | 7.3 | 5.1 |

**Wrong guess:** that `4cbd8af1` had a p99 of 88 to 172 ms at this rate. Those runs were shorter, and its generator shared CPUs with the nodes and lagged by tens of milliseconds.
Under equal conditions the release saves 13 to 18% of the CPU and a third of the requests, its p99 is about 3 ms lower, and its median is 0.5 ms higher.

## Runs on the way

| Benchmark | Build | Steal, s | Confirmed: p99, ms |
|---|---|---|---|
| `whiteboard-partitioned`, 45 s | `a8b9ae5b` | 295; 7; 5 | 62; 9.2; 10.3 |
| `whiteboard-peak`, 30 s | `a8b9ae5b` | 58; 2; 1 | 13,901; 1,042; 778 |
| The same | `97858912` | 675 | 4,538 |
| The same | `f2d300ee` | 1 | 9,428 |

Steal of a few hundred seconds multiplies the p99, and it spoiled about half of the runs at 75,000 writes/s or more. The release's single run at the peak is far worse than the two quiet
runs of `a8b9ae5b`. The runs were on different machines, and the cause is not established. In the slow run the thread that touches heap pages used 1.1 cores, against under 0.25.

**Wrong guess:** that the [longer loop intervals](pacing-at-saturation.md) had caused it. In three alternating pairs with `--warm-up 45s`, the p99 was 203, 189 and 206 ms with them, and
2,134 (with 43 s of steal), 420 and 495 ms without.

## The set-up of Rivet

Three engines with a MinIO give Rivet the same copies as Tenure. Its default queues refuse work long before the CPUs are busy, so they are longer. Actors never sleep, so that no
write pays for a wake, and one INSERT carries up to 400 waiting writes, because a commit for each write would measure SQLite's round trip. Telemetry is off.

## Figures of earlier builds

These are the manual's sections as they were before 0.3.0.

### Conditions

Three nodes, the emulator with the `s3` latency profile and the load generators share one otherwise idle
virtual machine with 32 AMD EPYC cores. The nodes have default settings, apart from a heap size. One generator drove
two builds alternately, and found no wrong answer. Each cell lists three runs in their order.

**The runs are shorter than a steady state,** which takes about three minutes. Figures marked `879ae66` are of that
commit, an earlier build of 0.2.0 with one thread for each shard.

### Whiteboard traffic

```sh
bin/benchmark whiteboard --rate 30000 --warm-up 20s --duration 80s
bin/benchmark whiteboard --rate 75000 --warm-up 25s --duration 20s
```

The machine's host was short of CPU in the first two pairs of runs. **Only the third figure of each cell compares latencies.**

| | 30,000 writes/s | The same, `879ae66` | 75,000 writes/s | The same, `879ae66` |
|---|---|---|---|---|
| Cores' wait for the host over both rates, s | 547; 44; 2 | 802; 255; 2 | | |
| Confirmed: p50, ms | 2.8; 2.1; 2.1 | 8.8; 2.0; 1.8 | 25; 3.2; 4.6 | 56; 14; 5.8 |
| Confirmed: p99, ms | 106; 59; 8.1 | 170; 36; 4.6 | 678; 31; 41 | 999; 173; 101 |
| Slowest write, ms | 712; 692; 319 | 1,448; 394; 193 | 1,721; 185; 236 | 2,879; 826; 301 |
| Seen by others: p99, ms | 155; 78; 25 | 208; 86; 23 | 873; 73; 91 | 1,146; 248; 152 |
| CPU a write, all nodes, µs | 264; 229; 224 | 325; 322; 300 | 197; 201; 207 | 207; 205; 204 |
| Packets to clients a write | 6.4; 6.1; 6.6 | | 5.2; 6.7; 6.5 | |
| Peer bytes a write | 715; 719; 726 | 690; 711; 711 | 685; 691; 684 | 681; 688; 678 |
| Sockets at their board's owner, % | 100; 100; 100 | 99; 100; 100 | 99; 99; 99 | 99; 99; 99 |
| PUTs and LISTs per 1,000 writes | 3.1; 3.3; 3.3 | 2.9; 3.5; 3.4 | 7.6; 7.4; 7.3 | 4.5; 6.2; 7.3 |
| Generator's lag in sending: p99, ms | 45; 7.8; 1.2 | 79; 11; 0.7 | 133; 8.9; 12 | 116; 50; 24 |

At 30,000 writes/s a write costs a quarter less CPU than in `879ae66`, but **its p99 was higher in the undisturbed pair.** The cause is not
established. At 75,000 writes/s the CPU is the same. Those latencies include the generator's lag and are upper bounds, and the third run had 26 disconnects.

A bare relay that stores nothing needs about 130 µs a write at 75,000 writes/s, mostly for the kernel's work on sockets.
The journal has those runs.

### Cost of the fixes since 0.2.0

The other figures on this page are of 0.2.0. A confirmation now waits for the third disk, or else for a second sync on two,
and each head has a witness. `bin/benchmark whiteboard --rate 30000 --warm-up 20s --duration 30s` compared the two builds:

| | 0.2.0 | `59c345c4` |
|---|---|---|
| CPU a write, all nodes, µs | 228; 220; 217 | 227; 220; 224 |
| Confirmed: p50, ms | 2.25; 2.25; 2.07 | 2.44; 2.45; 2.52 |
| Confirmed: p99, ms | 5.2; 4.8; 5.5 | 5.3; 7.2; 5.0 |
| Generator's lag in sending: p99, ms | 0.5; 0.4; 0.6 | 0.5; 1.3; 0.4 |

The runs alternated on an otherwise idle machine with 32 cores. The median confirmation takes about 0.2 ms longer. CPU and p99 do not differ measurably.

### Saturation

`bin/benchmark simple-saturation --warm-up 15s --duration 20s` writes new 200-byte shapes on 1,000 boards, with 32,768 writes in flight
and heaps of 20 GiB. It does not read the boards back. The host was short of CPU in the first pair. The current build has no comparable
runs; in one pair on a busy machine it reached 645,000 writes/s, and `879ae66` 796,000.

| | `879ae66` | 0.1.0 |
|---|---|---|
| Thousands of writes/s | 689; 747; 828 | 126; 337; 301 |
| CPU a write, all nodes, µs | 29; 24; 21 | 57; 28; 30 |

### Restart

`bin/benchmark restart --warm-up 6s --duration 28s` restarts one of three nodes under `whiteboard` at
7,500 writes/s, and then sends that node 2,500 `simple` writes/s. Three alternating runs with default
settings; the host was short of CPU in the first.

| | `879ae66` | 0.1.0 |
|---|---|---|
| Clean stop, s | 4.3, 3.8, 3.8 | 7.4, 7.5, 8.4 |
| Until ready, s | 3.1, 2.9, 2.9 | 4.7, 4.3, 4.3 |
| That node's p99 in the first 10 s, ms | 6.9, 6.4, 5.3 | 30, 7.7, 6.5 |
| In the next 10 s | 9.9, 4.2, 4.1 | 20, 5.5, 5.0 |
| The whiteboard's p99 throughout, ms | 163, 50, 45 | 48, 33, 17 |

### Other systems

**These figures are of release 0.1.0:** one run of `bin/compare-peers`, with heaps of 12 GiB that were touched at
start-up. Its page says how the work differs.

| System | p99 at 2,500/s, ms | Saturation, writes/s | CPU a write, µs |
|---|---|---|---|
| Tenure 0.1.0 | 1.96 | 475,000 | 30 |
| etcd | 5.2 | 29,100 | 322 |
| workerd with threads, unreplicated | 3.2 | 11,700 | 463 |
| workerd cluster | 665 | 5,000 | 832, and 1,049 in the bucket |
| Restate | overloaded | 1,150 | 7,212 |

### Failover

Three nodes, the emulator with S3's latencies and the load generator share one otherwise idle machine with 32 virtual
cores (AMD EPYC). The load is `whiteboard` at 15,000 writes/s on 4,000 boards. Heaps are 16 GiB, and the idle timeout is 1 s.
Every write was confirmed, and the checks found no violation.

```sh
bin/fault-run bench --direct-sockets --profile whiteboard --rate 15000 --threads 6 --pacing sleep \
  --skip-reference --skip-read-back --trials 1 --fault kill --warm-up 150s --fault-duration 4s
```

**Each row is one trial of commit `879ae66`,** so it does not show that a goal holds in 19 of 20.

| Fault | Load before it | Slowest write | Goal | Other nodes' boards: p99 over 5 s |
|---|---|---|---|---|
| `kill` | 30 s | 0.60 s | 0.7 s | 34 ms |
| `kill` | 150 s | 0.64 s | 0.7 s | 50 ms |
| `pause` | 30 s | 1.37 s | 1.5 s | 12 ms |
| `rolling_restart` of all three, in 30 s | 15 s | 0.45 s | 2 s | |

The p99 was 3 to 4 ms before each fault. The goal that other nodes' boards stay within twice that is **missed**: with three
nodes, each survivor takes half of the dead node's boards and sockets. The rolling restart was measured when a move took two
PUTs instead of one: the 1,402 writes that crossed a move took 79 ms at the median and 351 ms at p99, against a goal of 250 ms.

Three nodes and a load of 20,000 `simple` writes/s on four cores of a busy machine had no false revocation in 10 minutes.

### Where the time goes

The times are from three traced kills under the same load; the journal has them.

| Step | Sequential bucket requests | Time |
|---|---|---|
| Notice the failure | | At once after a kill. For a silent failure 0.75 s, and up to 3 s while heartbeats are delayed. |
| Revoke the lease | 1 PUT | 35 to 50 ms |
| Seal the copies | | 10 to 16 ms |
| Write the final segment | 1 PUT, after 1 GET if the owner's last upload took the slot | 110 to 290 ms |
| Close the lease | 1 PUT | 30 to 95 ms |
| Read the tails | | 70 to 90 ms for the median board |
| Claim the boards | 1 PUT; 2 for a tail over 2 MiB | 100 to 120 ms for the median board |

Followers index a log while it grows, and heads and states are read while the recovery runs. Boards with a waiting
write or request go first. Those with only idle sockets follow, 32 at a time on each node, which took 2 s for 1,300 of
them. A board's stall is never shorter than loading its state takes.

### Bucket faults

These figures are of release 0.1.0, with `simple` at 2,500 writes/s, one trial each, on a machine with a load average of 70 to 180.

| Fault | Result |
|---|---|
| `outage` of 25 s | p99 74 ms, against 69 ms. Nothing fenced. |
| `long_outage` of 2 minutes | No epoch change, no closed socket. The oldest waiting write was confirmed 2.4 s after the outage. |
| `conflicts` | No epoch change, no failed write. |

### Overload on three CPUs

`bin/benchmark overload` measures a minute of overload and the recovery. These are single runs with three nodes on 3 CPUs
of a machine that was busy with other work. They show stability, not latency.

| Offered writes/s, before and in the surge | Admitted/s | p50, ms | p99, ms | Disconnects of about 3,300 sockets, from the set-up on |
|---|---|---|---|---|
| 5,000; 30,000 | 29,000 | 30 | 1,081 | 22 |
| 5,000; 45,000, journals on tmpfs | 41,900 | 46 | 4,653 | 416 |

```sh
bin/benchmark overload --rate 5000 --surge-factor 6 --boards 1500 --threads 3 --warm-up 40s --duration 77s
```

Neither had a wrong answer or a revocation. Neither regained a steady p99 within the 12 s that followed.

### At twice the saturation load

**All further figures on this page are of release 0.1.0.** They are from 8 cores of a virtual machine that ran other work on the rest, with three nodes and the `s3`
latency profile. Here the nodes share four of the cores, so that the generator can outrun them.

```sh
taskset -c 4-7 bin/tenure bench-local --node-cpus 0-3 --threads 3 --pacing sleep --json --skip-read-back \
  --rates max,max,230000,230000,230000 --duration 15s --shed --max-shapes 200 --sample-memory \
  --node-java-options "-Xms2g -Xmx2g -XX:+AlwaysPreTouch"
```

| Offered writes/s | Confirmed/s | Refused | Admitted writes: p50, ms | p99, ms | Retry frames |
|---|---|---|---|---|---|
| Closed loop, 8,192 in flight | 134,000 | 0 | 50 | 208 | 0 |
| 230,000, three runs | 143,000; 132,000; 114,000 | 38%; 43%; 49% | 126; 141; 140 | 987; 713; 963 | 0 |
| 300,000, three runs; the closed loop gave 98,000 | 132,000; 84,000; 70,000 | 56%; 72%; 77% | 167; 205; 247 | 1,593; 1,172; 1,303 | 0 |
| 230,000, `--queue-delay-target 1h`, one run | 119,000 | 46% | 1,769 | 7,225 | 357 |

The machine's other work moves the capacity between runs. With the two loads alternating for 10 s each, the closed loop
gave 81,000, 85,000 and 110,000/s, and the 300,000/s that followed each gave 86,000, 106,000 and 114,000/s.

No run had a wrong answer, a closed socket or a revocation. The p99 is far above the target: what these nodes serve varies by a
factor of two from second to second, and a window bounds a count, not a time. At 230,000/s even the quietest board writes 30 times a
second, and 690 to 790 of the 1,000 sockets had at least one write refused.

**A small heap.** With 512 MiB heaps on three heavily shared cores, 70,000 writes/s were offered for 8 minutes; 41,000/s were
confirmed. All 20 million writes matched the read-back, and no node was revoked. The first minute, with little compiled
code, had latencies of up to 26 s; the run had 804 Retry frames and 15 reconnects.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| Largest RSS, MiB | 745 | 780 | 784 | 785 | 786 | 786 | 787 | 787 |
| Largest heap, garbage included, MiB | 506 | 482 | 508 | 510 | 488 | 472 | 500 | 498 |
| Median of the seconds' p99, ms | 5,734 | 1,278 | 672 | 518 | 528 | 412 | 498 | 518 |

**Beside 1,000 quiet boards** (`--rates 2500`), which had no refusal in any of these runs:

| One more board | Its writes/s, p50 | Quiet boards' p50, p99 |
|---|---|---|
| `--hot-editors 10 --hot-rate 200000 --shed`, two runs | 67,000 and 111,000; 105 and 99 ms | 20, 181 ms; 10, 67 ms |
| `--hot-editors 5 --hot-rate 3000` | 3,000; 1.3 ms | 1.5, 11 ms |
| The same with `--hot-stalled-viewers 200` | 3,000; 3.6 ms | 2.5, 51 ms |

The viewers that never read raised the largest RSS by 220 MiB within 10 s, and then no further.

**HTTP.** `tenure bench-interfaces --operations http_put --sizes 100000 --objects 3 --concurrency 48,900` gave 2,300 requests/s
at p50 19 ms with 48 callers. With 900 it gave 2,500/s at p50 283 ms, and 156 refusals in 5 s. Requests that wait for a saturated
I/O thread, or that are spread thinly over many objects, are not refused; only `--max-connections` and the bounds in bytes limit them.

### Interfaces

```sh
bin/tenure bench-interfaces --duration 2s --warm-up 1s --node-java-options "-Xms4g -Xmx4g -XX:+AlwaysPreTouch"
```

The command reads and overwrites one value in each of 24 objects, through random nodes, and checks every reply. These are closed
loops without pipelining, with the client on the nodes' 8 cores; one run. Send and Query use the Java client. CPU is that of all
nodes, with uploads and compression.

| Call | Bytes | One at a time: p50, ms | p99, ms | 24 at a time: calls/s | p99, ms | CPU a call, µs |
|---|---|---|---|---|---|---|
| HTTP PUT | 100 | 1.1 | 2.6 | 13,800 | 4.4 | 258 |
| Plain WebSocket write | 100 | 1.0 | 2.5 | 16,900 | 3.5 | 196 |
| Send | 100 | 1.1 | 2.0 | 13,300 | 8.2 | 246 |
| HTTP GET | 100 | 0.39 | 0.70 | 47,000 | 3.9 | 91 |
| Query | 100 | 0.41 | 0.68 | 44,700 | 2.6 | 93 |
| HTTP PUT | 10,000 | 1.0 | 2.9 | 9,770 | 8.2 | 429 |
| Plain WebSocket write | 10,000 | 0.9 | 3.3 | 10,300 | 7.0 | 390 |
| Send | 10,000 | 1.2 | 2.1 | 10,400 | 7.5 | 397 |
| HTTP GET | 10,000 | 0.50 | 0.90 | 35,300 | 4.2 | 117 |
| Query | 10,000 | 0.40 | 0.67 | 43,500 | 3.3 | 96 |
| HTTP PUT | 1,000,000 | 6.6 | 14 | 259 | 175 | 19,500 |
| Plain WebSocket write | 1,000,000 | 7.4 | 15 | 316 | 187 | 15,100 |
| Send | 1,000,000 | 7.0 | 14 | 328 | 181 | 15,500 |
| HTTP GET | 1,000,000 | 2.3 | 5.8 | 2,290 | 26 | 1,900 |
| Query | 1,000,000 | 2.2 | 3.7 | 1,780 | 27 | 2,050 |

The interface hardly matters for one call at a time. Pipelining does, and only sockets offer it. A megabyte is expensive on every
interface, because it is encrypted for two or three peers, written to three journals, and compressed and uploaded twice.

### TypeScript

Against `tenure dev`, with one socket to one board; two runs. CPU is the client's.

```sh
cd clients/typescript && npm run prepack && node benchmark.mjs http://127.0.0.1:7010
```

| Bytes | In flight | Mirrored | Writes/s | p50, ms | CPU a write, µs |
|---|---|---|---|---|---|
| 100 | 1 | yes | 912; 1,147 | 0.95; 0.82 | 243; 186 |
| 100 | 1,000 | no | 239,000; 227,000 | 3.4; 3.4 | 4.7; 6.5 |
| 100 | 1,000 | yes | 176,000; 137,000 | 4.8; 5.6 | 6.3; 10 |
| 10,000 | 100 | no | 14,400; 15,200 | 6.3; 6.0 | 33; 36 |
| 1,000,000 | 1 | no | 104; 98 | 8.4; 9.2 | 1,320; 1,830 |
| 1,000,000 | 4 | yes | 134; 116 | 21; 31 | 2,420; 3,040 |

### The examples

`npx vitest run -t '10,000|30 MB'` prints both times; one run each, on busy cores.

| Case | Time |
|---|---|
| Erasing 100 of 10,000 strokes across the board, in Chromium with software rendering | 0.4 s |
| A newcomer loads a Yjs document of 30 MB | 0.8 s |
