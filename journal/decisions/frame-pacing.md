# Pacing frames and cursors by CPU utilization

## Problem

At 75,000 writes/s a whiteboard write cost 205 µs and 6.4 packets to clients. In a profile of the shards, the send call took 38% and the Java code around it
12%, and both scale with packets. Frames grew only when even the fastest commit took over 8 ms, that is, after the CPUs had saturated.

## Decision

`FramePacer` has three ramps of the CPU utilization, which `CpuMonitor` reads from the JDK. None delays an answer, and an answer takes all waiting output along.

1. **A cursor waits for other output**, counted from its arrival. The earlier rule counted from the socket's last packet, so nearly every cursor in a small room found a quiet socket.
2. **A Change of a busy feed waits for the next one.** With two people drawing at 30 Hz, the first Change left at once and the second a frame later: 60 packets a second.
   One of their two gaps is always at most 17 ms, so a hold of one frame gives 30, with the same bound. A single drawer's Changes are not held, because nothing would join them.
3. **Frames grow to 38 ms**, just over one period of a stroke, so that rule 2 then also joins two writes of one drawer.

These are counts of the real `Feed`, `SocketOutput` and `OutputStage` in virtual time: the benchmark's room sizes and rates, 2,667 boards, 200,000 writes, and commits of 2 ms.
Delays are in ms, and are those of the output stage alone.

| Utilization | Packets a write, rules 1 and 3 | With rule 2 | Change p50; p99 | Cursor p50; p99 |
|---|---|---|---|---|
| Up to 25%, and before | 6.52 | 6.52 | 0.9; 16.5 | 5; 37 |
| 35% | 6.17 | 5.96 | 3.5; 16.6 | 10; 37 |
| 45% | 5.84 | 5.19 | 2.3; 16.6 | 13; 66 |
| 55% | 5.64 | 4.99 | 2.3; 16.6 | 13; 100 |
| 70% | 5.46 | 4.81 | 2.3; 16.6 | 13; 150 |
| 77.5% | 4.75 | 4.50 | 8.3; 25.4 | 19; 174 |
| From 85% | 4.14 | 3.38 | 20; 36.5 | 24; 199 |

A cursor that moves continuously, on a board where nobody draws, is therefore updated 10 times a second at 55%, and 5 times from 85%.

Three real nodes with client TLS, at 3,000 writes/s on a saturated machine, sent 7.23 packets a write before and 4.54 with rules 1 and 3, in one run each.

Rules 1 and 3 were timed at 75,000 writes/s on 32 cores, with a cursor hold that reached its maximum at 75% and frames of up to 42 ms. Each row is one pair of runs of 12 s, before and after. Rule 2 was not in them.

| Placement | µs a write | Packets | Confirm p99, ms | Seen p99, ms |
|---|---|---|---|---|
| None | 191; 182 | 6.65; 5.60 | 20.1; 14.2 | 60; 40 |
| 7 CPUs and 8 shards a node, pinned generators | 182; 159 | 6.40; 5.28 | 11.0; 9.2 | 32; 20.7 |
| 7 CPUs and 5 shards a node | 170; 154 | 6.28; 5.25 | 14.0; 8.6 | 39; 20.8 |

The last run had 13 disconnects, and the three before the change had 0 to 2.

With rule 2 and a hold of a whole frame, the second placement gave 153 µs, 4.93 packets and a seen p99 of 23.6 ms in 12 s, and 164 µs, 4.84 and 25.4 ms in 50 s, which include checkpoints.
That build also had other changes, and no paired run. The goal for seen p99 is 25 ms, so the hold is now 2 ms shorter than a frame. That costs 0.12 packets in the count above, and was not timed.

## Options not taken

- *The busy share of the shard as the signal.* Six nodes on one machine saturate it while each of their shards is mostly idle.
- *A long hold at all loads.* An idle node gains nothing from it, and its users would see cursors late.
- *Holding every Change.* It raises the median delay to a whole frame, and saves nothing for a single drawer. My first threshold for a busy feed, three entries in 2.5 frames,
  did that at 77.5%: a median of 26.5 ms instead of 9.7, for 0.06 packets.
- *Telling a client that it is alone on its board, so that it sends no cursors.* By the room sizes, that is 0.7 of the 2.4 packets that arrive for a write. It needs a new frame in both
  libraries, and would change the benchmark's traffic.

## Wrong guess

I expected only longer frames to merge Changes. Rule 2 saves 0.65 packets without them, about as much as rule 1.
