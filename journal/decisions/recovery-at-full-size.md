# Recovery at full size

## Questions for a cluster

One machine cannot run 60 nodes at 150,000 writes/s, cannot lose power, and gives starting nodes no CPUs of their own. So it cannot answer these:

1. On 9 machines with their share of the bucket: where does a restart's time go when each node has its own slow cores, and do the scripts work?
2. On 60, after each large change: which costs grow with the fleet, and what is the next bottleneck of a restart, a zone's loss, an outage's end and a mass creation?
3. On 60, old and new on the same machines: are these within twice their limits?
4. On 6: why do the shards stall for seconds in a restart, and how much of it is the compiler?
5. On 60, after the later fixes to the limiter, the hedges, the held sockets and the search for creators: has one of them made a recovery worse?

## Method

60 nodes of 4 cores in three zones with default settings, 60 generators, and `whiteboard` at 150,000 writes/s. One emulator of 8 cores was the bucket, with the `s3` profile and 3,500 writes/s.
All are shared virtual machines behind a user-space tunnel. Counters were read every second, so times are good to about 1 s; a starved node's come up to 3 s late.

The generators create 52,020 boards. After 3 minutes of load, a 60 s outage begins, in which one node loses power and its disk. 50 s after it, all nodes lose power, and start 3 s later.
105 s after that, a zone is cut off and loses power.

## Where the time goes, on a48b3a4d

65.4 million writes were confirmed, none failed, and every board was read back. `verify` was not run. CPU shares are of the nodes' machines, up to about the 90% mark; "kernel" includes the tunnel.

| Phase | Limit, and how it is counted | Took | Machines: half, 90%, last | CPUs | Why the last were last |
|---|---|---|---|---|---|
| Steady state | 7 ms: two round trips and a sync | p50 11 ms, p99 50 ms (medians over generators and seconds) | | 20% node, 35% kernel, 7% stolen, 6% disk, 32% idle | In another run, 60% stolen CPU |
| Creation | 30 s: two PUTs a board | 37 s | 34, 36, 37 s | 31% node, 42% idle | They wait for the bucket's write limit |
| The outage's backlog | 7 to 11 s: 3.4 GB at 300 to 500 MB/s | 9.6 s; p99 over 1 s for 2 s | 5.6, 7.6, 9.6 s | 29% node, 36% kernel, 25% idle | Not traced |
| The lost node's boards, from the outage's end | 1 s: a failover | 5.0 s | generators: 3.6, 4.0, 5.0 s | the same | Not traced; refused clients wait 2 s |
| Restart | 7 s: a start, a recovery, 1,400 handshakes a node | slowest write 42 s; p99 over 1 s for 46 s | below | 56% node, 27% kernel, 11% stolen, 6% idle | Stolen CPU (correlation 0.57) |
| Zone | 3 s for boards with a waiting write | slowest write 17 s; p99 over 1 s for 19 s | logs closed: 2.2, 4.0, 4.0 s; generators: 7.0, 13, 17 s | 36% node, 35% kernel, 19% idle | They wait for throttled claims |

| Restart: seconds after the start command | Half | 90% | Last |
|---|---|---|---|
| Ports open | 2.7 | 3.7 | 6.0 |
| New lease | 6.5 | 9.0 | 15 |
| Ready | 8.0 | 11 | 17 |
| Old log closed | 9.9 | 12 | 17 |
| First write | 12 | 16 | 23 |
| Half of its boards run | 20 | 28 | 32 |
| 95% of its boards run | 23 | 32 | 39 |

## All runs

Each column is one run. The first and the last were on the same machines. "Early" and "middle" are merges of work in progress, near e933bbde and 873945b1.

| | c1523f93 | Early | Middle | a48b3a4d | Goal |
|---|---|---|---|---|---|
| CPU that the host took from the bucket's machine, by phase | 14 to 60% | 0 to 49% | 1 to 20% | 3 to 25% | |
| Creation, s; requests a board | 70; 18 | 50; 8.8 | 56; 7.8 | 37; 7.7 | 60 |
| Backlog shipped, s | not within 50 | 17 | 7.1 | 9.6 | 15 |
| The lost node's boards, s | about 45 | 12 | 8.8 | 5.0 | 2 |
| Restart: slowest write, s | a tenth of the boards ran after 100 | 87 | 53 | 42 | 14 |
| Restart: connections a socket in 60 s | 35 | 11 | 9.5 | 6.1 | 3 |
| Restart: history read in 60 s, GB | 1.9, and more later | 0.2 | 0.2 | 0.15 | |
| Zone: slowest write, s | not recovered from the restart | 80 | 9.8 | 17 | 6 |
| Healthy nodes that withdrew | 9 | 0 | 0 | 0 | 0 |
| Probes' share of all bytes | 12% | 0.6% | 0.14% | 0.08% | 1% |
| An outage's requests and bytes, against steady state | 2.0x, 1.4x | 1.1x, 0.2x | 0.65x, 0.2x | 0.7x, 0.3x | 1x |
| Objects moved in a minute of steady state | 1,238 | 101 | 51 | 0 | |

**The first column overstates the gain.** Its bucket was starved, and its disk filled 3 minutes after the load, before any generator had finished, so it has no latencies and no checked answers.
An earlier run of that build with a healthy bucket had 105 s for the creation, 34 s for the backlog, 18 s for the lost node's boards, and 76 s for the restart. Connections count peers' too.

6d128aec on 9 machines with 9/60 of the bucket collapsed in the same way: 168 s for the restart. So small clusters, `bin/benchmark scaled-restart` and [the simulation](overload-simulation.md) can show the bucket's part.

## What stands in the way

**The restart is bound by cold code on saturated CPUs.** A node's process gets about 2.2 of its 4 cores. In the first 15 s the compilers take 11 of its 37 core-seconds, and the shards, which are runnable
nearly always, get 4. Handshakes then queue for over a second, so clients hedge, which costs more CPU. Six machines restarted eight times under one load, with the variants in turn:

| Variant | Slowest write, s | Connections, 1,000 |
|---|---|---|
| As in the middle run | 25, 33 | 51, 56 |
| [Turns of at most 1 ms](../bugs/batches-were-detached-like-slow-handlers.md) (kept) | 31, 28 | 72, 50 |
| That, with the optimizing compiler and the heap's page allocator at `SCHED_IDLE` for 25 s | 37, 37 | 67, 57 |
| That, with `-XX:TieredStopAtLevel=1` | 19, 19 | 17, 14 |

Without profiling and the optimizing compiler, the stall falls by a third and the connections meet their goal. That setting lasts for the process's life, so it is no default; its cost in steady state was not measured.
JDK 25 [keeps no profiles for ZGC](startup-time.md). Not tried: JDK 26's cache, fewer compiler threads, and `Tier3DelayOn`. Even the last row misses 14 s: readiness takes 5 s there, and each node then has about 15 s of writes to catch up on.

**In a zone's loss, the heirs finish too early,** by the counters; the code path was not traced. Their first finishes came 5 s after the cut, when under half of the 13,300 boards ran. 4,382 boards then needed a claim with their tail first,
and those PUTs competed with the others' trailing claims at the write limit. That was [fixed later](../bugs/heirs-finished-before-clients-returned.md). Beyond it, the logs closed after up to 4 s, and the states are 2.6 GB at about 300 MB/s.
The other boards' median rose from 12 to about 120 ms, because 24,000 sockets were forwarded and the survivors carried half as much again; their p99 was not measured apart.

**After an outage,** the log closes within a second, and the boards run 3 to 5 s later. Clients that were refused wait 2 s, and the states compete with the backlog. Which matters more was not measured.

## After the fix of the heirs

The same script ran on 56625e97, on worse machines: the host took 12 to 18% of the nodes' CPU, 40 to 54% of several nodes', and up to 55% of the bucket's. Without a fault, the median second had a p99 of 220 to 400 ms, and single writes took 2 to 10 s.
66.9 million writes were confirmed, none failed, and every board was read back. `verify` then passed for all 52,020 objects in 79 s, and `losses` listed none.

| | a48b3a4d | 56625e97 |
|---|---|---|
| Zone: boards that needed a claim before they started | 4,382 | 13 |
| Zone: first finish of an heir, after the cut | 5 s | about 20 s |
| Zone: slowest write; that of the median generator | 17 s; not recorded | 24 s; 11 s |
| Restart: slowest write | 42 s | 43 s, and 59 s in the following minute |
| The lost node's boards, from the outage's end | 5.0 s | about 4 s for 94% of them |

So the claims are gone, but **this run shows no gain in the slowest write.** The owners with the slowest writes of the whole run were mostly those with the most stolen CPU, and the last writes before the cut already took up to 15 s.
Boards started on all heirs alike until 19 s after the cut, whatever their CPU, which suggests that their clients came late. That was not traced.

48f843b7 also has the later fixes to the limiter, the hedges and the search for creators. Its machines were about as starved. It confirmed 66.9 million writes, none failed, every board was read back, and `losses` listed none.

| | 56625e97 | 48f843b7 |
|---|---|---|
| Attempted PUTs a second, against the limit of 3,500: the creation's busiest 10 s; the claims after the restart | 5,900; 5,400 | 11,100; 8,400 |
| Restart: slowest write | 59 s | 58 s |
| Zone: slowest write; that of the median generator | 24 s; 11 s | 41 s; 16 s |
| Zone: boards that needed a claim before they started | 13 | 11 |

The limiter that keeps its window under constant throttling thus makes up to twice the attempts at a shared limit, and the phases took about as long. The zone was slower.
Four surviving nodes lost 37 to 60% of their CPU during it, as five did in the run before, so one run of each cannot tell the machines from a regression.

## On one machine

46428a54 against e69fbf83, alternately, with three benchmarks at once, 50 to 90 s of warm-up, and much stolen CPU. The first old run did not finish. These are too noisy to show a gain for the zone.

| Slowest write, s | Before | After |
|---|---|---|
| `scaled-restart` | 73, 117 | 21, 64, 56 |
| `scaled-zone-loss` | 19, 35 | 4.8, 28, 31 |
| `failover` | 12.5, 8.2, 4.3, 7.0, 4.7 | 2.5, 0.9, 1.3, 1.5, 6.3, 0.5 |

## Steady state

`bin/benchmark whiteboard-partitioned --warm-up 60s --duration 45s`, alternately on one machine with new seeds. 4594fec7 has the limiter, the images and the socket hints, but not the bound on turns.

| | 46428a54, before this work | 4594fec7 |
|---|---|---|
| Confirm p99, ms | 27.2, 7.5, 6.6 | 8.6, 6.9, 6.6 |
| Seen p99, ms | 58, 22, 21 | 27, 22, 21 |
| CPU a write, µs | 167, 158, 149 | 163, 152, 149 |
| PUTs and LISTs per 1,000 writes | 7.65, 7.77, 7.77 | 7.76, 7.82, 7.86 |

The host withheld CPU in the first pair.

## Wrong guesses

- With the bucket's load gone, the restart was expected to approach its limit. The CPUs became the limit instead.
- The early run's slow zone was first blamed on an idle limiter. The bucket's machine had lost half of its CPU, and the zone's nodes were heirs whose claims were still open.
- Detached turns looked like the cause of the shards' stall. Removing most of them changed no time.
- An idle priority for the compiler was expected to give the shards its core. It was worse, probably because the code stayed in its profiled form.
