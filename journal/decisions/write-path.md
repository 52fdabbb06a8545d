# The write path: scheduling and socket threads

## Roofline

A forwarded write makes three loopback round trips (client, gateway to owner, owner to follower) at about
90 µs each between cores, two hand-overs to and from other threads at about the same, and one sync of
230 µs (p99 410 µs) beside two other writers. That is about 0.7 ms at p50 and 1.2 ms at p99. We measure 0.72 and
2.5. For CPU, an unbatched send and receive on the client socket is 5.5 µs, and the loop took 2.5 µs a write in
the first profile. Saturation costs 29 µs: client sockets about 40% of the samples, the loop 10 to 30%, and
compression and the S3 client about 25%.

## Changes

- **A detached object never returned to the loop under load,** because its "slow" turns were timed with their
  queueing. Timing the run alone: with ZGC the baseline's p99 at 150,000/s was 76, 233 and 6,472 ms, and then
  35, 76 and 92. With G1 nothing changed.
- **A short scheduler slice for the write path, and a lower priority for background threads.** On a starved
  8-core machine a prototype took p99 at 60,000/s from 41 and 80 ms to 11 ms (single runs on different machines).
- **Reusing journal files** halves the bytes written. I expected the disk to be the limit at saturation, and
  was wrong. These two changes and running turns one iteration earlier were timed only together on 32 cores, and
  gained nothing there: 466,000 to 530,000/s before, and 419,000 to 543,000 after.
- The spin before sleeping is in `batching-delay.md`, and the collector in `garbage-collector.md`.

## Sockets on the core loop: built and removed

`--gateway-threads 0` took p99 at 2,500/s from 2.2 to 1.2 ms in one run on 8 cores, and halved the CPU at
150,000/s, but lowered saturation to 257,000 to 351,000/s. So 297362a moved sockets onto the loop while a node was
quiet, and back under load. On 32 cores p50 went from 0.88–1.05 to 0.73–0.88 ms, and p99 from 2.4–3.3 to
2.8–3.2. A review found three races in it, and on 60 machines it delayed broadcasts by 15 s (`fleet.md`). One of
the races has that symptom, but we could not show that it was the cause. 5dff1a4 removed the feature, its
test and the watchdog that had been added for it. I should have removed it on the first measurement.

The tail under load is in `tail-latency.md`.
