# The write path: collectors, scheduling and socket threads

## Roofline

A forwarded write makes three loopback round trips (client, gateway to owner, owner to follower) at about
90 µs each between cores, two hand-overs to and from other threads at about the same, and one sync of
230 µs (p99 410 µs) beside two other writers. That is about 0.7 ms at p50 and 1.2 ms at p99. We measure 0.72 and
2.5. For CPU, an unbatched send and receive on the client socket is 5.5 µs, and the loop took 2.5 µs a write in
the first profile. Saturation costs 29 µs: client sockets about 40% of the samples, the loop 10 to 30%, and
compression and the S3 client about 25%.

## The collector

Three runs each on an idle machine, `simple`, 12 GiB heaps. Rows come from separate sessions.

| Setting | p99 at 150,000/s, ms | p99.9 | Saturation, thousands/s |
|---|---|---|---|
| ZGC, 16 GiB heap that grows | 35 to 92 | 46 to 149 | 221 to 301 |
| ZGC, touched at start | 7.8 to 10.4 | 17 to 20 | 394 to 495 |
| Generational Shenandoah, touched | 9 to 20 | 19 to 36 | 389 to 460 |
| G1 with huge pages, touched | 9 to 20 | 50 to 75 | 419 to 543 |
| The same with an 8 ms pause goal | 18 to 26 | 27 to 43 | 378 to 484 |

My first guess for the poor first row was the code. It was first-touch page faults, which are very slow on a
virtual machine that returns free pages to its host. A pause goal made G1's p99 worse. ZGC stays, because p99
matters most. It costs some throughput, and a slower `kill -9` (see `failover.md`). Touching the heap is not the
default, because three nodes on a laptop would take most of its memory.

## Changes

- **A detached object never returned to the loop under load,** because its "slow" turns were timed with their
  queueing. Timing the run alone: with ZGC the baseline's p99 at 150,000/s was 76, 233 and 6,472 ms, and then
  35, 76 and 92. With G1 nothing changed.
- **A short scheduler slice for the write path, and a lower priority for background threads.** On a starved
  8-core machine a prototype took p99 at 60,000/s from 41 and 80 ms to 11 ms (single runs on different machines).
- **Reusing journal files** halves the bytes written. I expected the disk to be the limit at saturation, and
  was wrong. These two changes and running turns one iteration earlier were timed only together on 32 cores, and
  gained nothing there: 466,000 to 530,000/s before, and 419,000 to 543,000 after.
- The spin before sleeping is in `batching-delay.md`.

## Sockets on the core loop: built and removed

`--gateway-threads 0` took p99 at 2,500/s from 2.2 to 1.2 ms in one run on 8 cores, and halved the CPU at
150,000/s, but lowered saturation to 257,000 to 351,000/s. So 297362a moved sockets onto the loop while a node was
quiet, and back under load. On 32 cores p50 went from 0.88–1.05 to 0.73–0.88 ms, and p99 from 2.4–3.3 to
2.8–3.2. A review found three races in it, and on 60 machines it delayed broadcasts by 15 s (`fleet.md`). One of
the races has that symptom, but we could not show that it was the cause. 5dff1a4 removed the feature, its
test and the watchdog that had been added for it. I should have removed it on the first measurement.

## Not done

One log for each core was not built. Handlers on a pool reached 518,000 to 610,000/s (`handler-threads.md`), which
suggests that the busiest node's loop is the limit. The slow seconds of the 7-minute run were not traced.
