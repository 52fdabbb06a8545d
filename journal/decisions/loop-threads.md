# Threads follow the load

## Problem

Eight shards had eight threads whatever the load. At 30,000 `whiteboard` writes/s they slept and woke for almost every event, waited 1.5 cores' worth for a CPU,
and had a p99 of 12 to 25 ms, where three shards had 3.4 to 4.0. Three were too few for 75,000/s.

The test machines' kernel packs waking threads onto few virtual CPUs, and a sleep with its wake-up costs 10 to 30 µs there. So
a few busy threads do better than many light ones in both latency and CPU.

## Options

All keep eight shards, each with its own epoll set, and wait for several sets with one `ppoll`.

1. **A shared run queue** (the commit "Run the shards on as few threads as the load needs"). One thread polls, any thread runs any ready shard, and a thread
   wakes another when the measured work ahead exceeds 0.4 ms. It needs no assignment. But helpers were woken by a futex in every tick, landed on the waker's CPU, and waited
   1.3 to 1.5 cores' worth, no less than before.
2. **Assignment, repacked as a whole** ("Assign shards to threads by cost, and sync a fast journal inline"). Each thread polls its own shards on its own timer. Every stall added a thread for 200 ms and moved all shards. On
   a noisy machine that kept four or five threads a node, and 30,000 to 42,000 wake-ups a second.
3. **Split and merge,** which stays. Only the thread that is behind gives shards away, and a split for one long pass is undone after 20 ms. The
   shards' threads wait 0.1 to 0.4 cores' worth, and wake 10,000 times a second.
4. **Fewer fixed threads** is `--shards`. At 75,000/s on a busy machine, one run each: 5 shards had p99 14 ms and 140 µs a write, 8 had 11 ms and 159 µs, and 16 had 66 ms and
   213 µs. No fixed number suits both a quiet node and a saturated one.

## The commit

A Confirm took eight wake-ups in series. The log's thread now makes a small sync itself, after it has sent its appends. That removes the wake-up of the disk's thread and the
one that reports its completion, on all three nodes, and a follower acknowledges from the thread that synced. The sync also paces the loop: appends
and acknowledgements that arrive meanwhile share the next packets.

The price is that a hiccup of the owner's disk delays acknowledgements that its followers have already sent, for at most the 4 to 6 ms after which the
watchdog replaces the thread. A disk whose syncs average over 0.6 ms keeps its own thread.

An append is encoded once for both followers. Connections still carry one direction. Using one for both needs an ordered switch between
two connections, or a loss report that fails pending calls during a failover; the pure acknowledgements that it would save were not counted.

## Huge pages

A shard's time outside the kernel is flat, and mostly cache and TLB misses: a send touches about 16 objects of its socket. ZGC's heap is a memory file, which
gets no huge pages by default. `MADV_COLLAPSE` ignores that setting, so the thread that touches pages ahead now collapses them. The table has
the shard's time in user space, as a multiple of its time in `send` in the same profile, which cancels most of the machine's noise.

| Heap | User time / send | CPU a write, µs |
|---|---|---|
| ZGC, small pages, 20,000/s | 1.35 | 327 |
| G1, huge pages, 20,000/s | 1.04 | 291 |
| ZGC, small pages, 30,000/s | 1.26 | 296 |
| ZGC, collapsed, 30,000/s | 1.10 | 265 |

Each row is one run on a machine with a load average of 60 to 110.

## Each setting by itself

`whiteboard` at 30,000/s, 10 s after 20 s of warm-up, one run each in this order, at a high scheduling priority beside other work. That work grew, so
the later rows' p99 says little.

| Variant | Load average | p50, p99, ms | CPU a write, µs | Shards' wake-ups/s |
|---|---|---|---|---|
| Interval 350 µs | 19 | 2.14, 4.4 | 186 | 9,000 |
| No inline sync | 26 | 2.36, 5.6 | 187 | 11,000 |
| Interval 150 µs | 33 | 1.76, 6.2 | 188 | 14,000 |
| 350 µs for shards, 100 for the log | 43 | 1.73, 5.6 | 179 | 10,000 |
| Small pages | 54 | 2.56, 8.1 | 197 | 14,000 |
| 200 µs, split at 60% | 64 | 2.07, 6.8 | 209 | 33,000 |
| 200 µs | 84 | 2.05, 7.0 | 201 | 15,000 |
| 200 µs, 8 sends an iteration instead of 16 | 90 | 2.06, 7.1 | 207 | 15,000 |

The inline sync saves no CPU, because the loop then cycles faster. A shorter interval lowered p50 at no visible cost, since a thread that is 70% busy
sleeps rarely anyway, so the interval is 200 µs.

## Against `879ae66`

[The performance page](release-measurements.md#whiteboard-traffic) has three alternating pairs on the separate machine. They confirm less than the single runs above suggested.

- At 30,000/s the CPU fell by a quarter, to 224 µs, and not to 186. Shards woke 12,000 times a second instead of 72,000, and waited 0.18 cores' worth instead of 1.63.
- In the one undisturbed pair, p99 rose from 4.6 to 8.1 ms, and 6 of 80 seconds were slow instead of 2. I have not traced it. The inline sync and a late split are the first things to try without.
- At 75,000/s the CPU did not change. All eight shards then have a thread, take 12 cores together, and wait 6 more, so the pool has nothing to merge. The output stage still sends 6.5 packets a write.
- The goal was half the cost. What remains is the number of packets and the 16 objects that each touches.

## Wrong guesses and a bug

- I expected the number of wake-ups to explain most of a write's cost. With a quarter of them, the shards still took 130 to 170 µs a write. A loopback send takes 11 µs there, half of it
  for the receiver's side, and there are nearly seven.
- The pacer's threshold, a mean wait of an eighth of the interval, was bistable: a thread that was not paced saw longer waits and stayed so. It is now a half.
- The first versions passed Netty's relative clock to a method that expects the absolute one, so no timer woke an idle loop. All tests passed, because other input woke it. A reviewer found
  it by reading. The runs of options 1 and 2 had that bug, which mostly distorts the latency that viewers see.
- Three series on a separate machine were spoiled by its host: its cores waited up to 900 s in a run of 50 s. The same build cost 177 µs a write on one machine and 242 on the other.
