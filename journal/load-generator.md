# The load generator

**Problem.** The targets are a p99 of a few milliseconds at 150,000 writes/s and a saturation above
500,000 writes/s, with every answer checked. A generator that hands writes between threads, sleeps
between them, or keeps a record of each write would measure itself: a 15-minute run has 135 million
writes.

All figures are from a shared 32-core machine (load average 4 to 8), against a
server that only confirms (`FakeBoardServer`, 6 threads).

## One thread owns pacing and sockets

Each generator thread runs a Netty `ManualIoEventLoop` between scheduled sends, so a write crosses no
thread. I chose this without building the usual pacer-plus-event-loop design, because a cross-core
wake-up on this hardware (32 to 40 µs of CPU) is already near the whole allowance.

| Load | Threads | Result |
|---|---|---|
| 2,500/s | 1 | round trip p50 0.105 ms, p99 0.33 ms; send lag p99.9 5 µs |
| 150,000/s | 6 | round trip p50 0.065 ms, p99 0.34 ms; send lag p99 53 µs |
| 150,000/s, heap pre-touched | 6 | p99 0.24 ms; send lag p99 31 µs |
| closed loop | 4 | 846,000 writes/s (server on 4 threads) |
| closed loop | 8 | 1,480,000 writes/s |

The round trips include the server and its wake-up, so they are upper bounds on what the generator adds.

A wrong start: the first run at 150,000/s showed p99 3.5 ms and a send lag of 232 µs, and I suspected the
generator's garbage. With the generator unchanged, and the server given 6 threads, ZGC and a pre-touched
heap, p99 fell to 0.34 ms.

## The production client, not a second one

I planned a garbage-free client for the benchmark. The production `ClientSession` allocates the payload
and a few small objects for each write, and still reached 1.48 million writes/s, so the second client was
never written. The benchmark thereby tests the resend and reconnect code that applications use, and its
failover figures include the client's real timeouts.

## Checks in constant memory

Options: keep every write and compare at the end (about 13 GB for a 15-minute run, by estimate), sample
boards, or add up hashes. Sums won. Each writer sums a hash of (position, operation, key, bytes) over its
confirmations, and each subscriber over its changes. Equal sums and strictly rising sequences imply that
no change is missing and no position is shared. The final state is a sum over shapes in the same way.

The price is that a violation names the board and not the write, and that a subscriber that gets a second
State is exempt. The fault runner keeps the full record for that purpose. `LoadRunTest` runs against
servers that lose a write, alter a value, reuse a position, skip a change and skip a confirmation.

## Failover trials were too kind at first

The third trial of a series had 12 boards on its victim, against 336 and 326 in the first two. The
survivors still held the earlier trials' boards, so placement by load kept new ones off the next victim.
Each trial now waits until no object is resident; three trials on 300 boards then moved 90, 98 and 103.
