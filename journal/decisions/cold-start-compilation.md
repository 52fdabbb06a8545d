# Compilation in a cold start

## Problem

After all nodes lose power, writes wait for 42 to 59 s, where the hardware needs about 7. An independent test reproduced it with two nodes of one CPU each, and profiled it. Of 46 CPU seconds
a node, 10.5 went to the compilers, and the shards and the log took 18 where a warm node takes 0.7. The one thread of the quick compiler (C1) starves, so the others interpret.
Code that C1 has compiled with profiling (tier 3) is slow too, and waits for the optimizing compiler (C2). Handshakes then queue for over a second, and every client opens more sockets.

## Method

Two nodes serve 5,000 whiteboard writes/s on 2,800 sockets, with the `s3` profile at 117 bucket writes/s. Both are killed, and start 1 s later on one CPU each, with the threads of four.
`b760fb52` and `ddb5a421` ran alternately, three times each, on an otherwise idle machine of 32 cores with five such trials side by side. No run had a failed write or a violation.

## Options

| Variant | Slowest write, s | Connections a socket |
|---|---|---|
| `b760fb52`, with C2 at nice 5 | 38.5; 38.0; 35.6 | 11.7; 12.2; 9.3 |
| With *pacing* alone: no tier 3 while C2 has a backlog | 30.9; 25.5; 24.9 | 8.5; 10.1; 8.4 |
| With pacing and *waits*: a thread waits for its C1 compilation | 34.7; 27.8; 22.2 | 9.8; 7.5; 6.8 |
| Waits, C2 at nice 19 and delayed hedges, without pacing | 21.7; 21.3; 20.5 | 2.2; 2.3; 2.4 |
| **All four, with waits only for 30 s after a crash** | **16.4; 15.1; 16.6** | 1.9; 1.3; 1.9 |
| All four, with waits from the JVM's start | 19.1; 16.1; 16.2 | 2.1; 1.7; 1.8 |

Pacing gains 5 to 12 s by itself. The waits showed no gain beside pacing alone, and were not removed from the full set here; in the independent test's single runs that cost 5 s. The priority
and the hedges were not timed apart either. There, the hedges alone cut the connections from 10 to 4, and the stall from 32 to 29 s.

A directive file would make threads wait for C1 all the time, including a node's first failover, and the JVM announces such a file on standard output. `CompilerThrottle` therefore adds the directive
through the diagnostic command, and removes it again. That costs nothing measurable.

| Elsewhere, on two CPUs a node | Before | After |
|---|---|---|
| Steady state: CPU a write, µs | 500; 488; 491 | 502; 492; 506 |
| Steady state: p99, ms | 17.9; 18.3; 16.8 | 19.3; 16.1; 13.8 |
| One node stopped and started: slowest write, s | 2.5; 2.4; 1.8 | 2.5; 2.5; 2.9 |

The last row may be worse, and its ranges overlap. Its p99 was 0.6 to 1.6 s before, and 0.7 to 1.3 s after.

## Not adopted

- **Writing `TieredStopAtLevel` through HotSpot's exported structures** gave 12 to 16 s in the independent test, against 16.7 s for the supported options. It is unsupported, and has not been compared on separate machines.
- **G1** gained 2 s there, and doubled the steady p99. **The AOT cache** gained at most 1 s, and the JVM refuses it with ZGC.
- **Slower hedges for any unanswered socket.** The libraries delay hedges only after three failed rounds, because a silent node looks like a queued handshake, and a zone's loss would pay 5 s for it.

## What an independent test found

Three rounds of refusals can pass in 0.4 s. If the next node is silent, the client then hedges after 5 s instead of 1.5 s. Counting the outage's duration instead of its rounds should fix that, and has not been tried.
If the directive's temporary file cannot be written, C2 threads that start later keep their priority.

## What stands in the way

The node's one CPU is busy throughout. The first writes are confirmed after about 14 s, and C1 and C2 take 5 of the first 20 CPU seconds. The restart of the full fleet has not been repeated with these changes.
