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

## The generator was as costly as the servers

With `whiteboard` traffic, one process of spinning threads was 7 to 26 ms late at 30,000 to 60,000 writes/s, and
could not open the peak's 84,000 sockets. I first blamed its growing heap. A touched heap, and G1 or Shenandoah with
huge pages, left both lag and CPU time where they were.

The cause is the number of messages. One write brings about 2.4 messages in and 10 out, nearly each in a packet of
its own. A C program with 9,000 loopback connections needed 10 µs for a send and 4 µs for a receive on this virtual
machine, with BBR and with Reno alike, and 36 µs for a timer wake-up. Half of the generator's time was the kernel's,
and most of the rest was spread over Netty's channel and pipeline, whose objects are cold for each message.

Three runs each of 6 s after 12 s of warm-up, against the bare relay, on an otherwise idle 32-core virtual machine.
The worst run of each row had a busy host.

| Generator | Writes/s | Its cores | Its lag p99, ms | Relay cores | Confirm p99, ms |
|---|---|---|---|---|---|
| Netty channels | 75,000 | 11.0–11.2 | 13–22 | 9.6–9.8 | 30–49 |
| **Direct sockets** | 75,000 | 8.6–8.9 | 0.33–1.3 | 9.7–9.9 | 2.7–9.1 |
| The same, with delayed TCP acknowledgements (`f660d0c`) | 75,000 | 9.1 | 0.44–1.0 | 9.9–10.1 | 3.7–8.2 |
| **Direct sockets** | 150,000 | 12.1–13.4 | 6–21 | 15.5–16.0 | 90–548 |
| The same, with delayed acknowledgements | 150,000 | 12.6–13.3 | 8–10 | 16.1 | 130–236 |

- **Direct sockets** replace only the WebSocket under the library's session, so resends, hedging and the choice of
  node are still the product's. They also read at most 16 sockets between two looks at the schedule. I did not measure
  the two changes apart. 72% of the remaining time is the kernel's.
- **Delayed acknowledgements** looked like a fifth of the profile, gained nothing, and were removed.
- **Threads sleep on a 0.25 ms timer** and not on their sockets, so that a server's send pays for no wake-up.
  Spinning would take 24 cores at the peak.

The goal of a lag under 1 ms at 150,000 writes/s is **missed**. Relays and generators together leave fewer than two
of the 32 cores idle, so this machine cannot show a low p99 at that rate for a server that sends as many packets.

The relay first wrote every frame at once, and cost 143 to 146 µs a write with four saturated threads a process. Once
nodes let cursors wait for other output, that was no lower bound, so the relay now does the same: 129 to 132 µs with six.

## A stall used up the file descriptors

Three of eleven runs at 75,000 writes/s ended without a report. In a stall, thousands of clients each opened a second
socket, a process with 14,000 reached its limit of 20,000 files, and the direct socket threw. That is now a failed
attempt, and a process has 12,000 sockets. The same runs led to the clients' budget for second sockets.

## The lag covered only sends

A thread that cannot keep up with its input still sends on time, because reads yield to the schedule. Its Confirms are then
late, and the report blamed the node. `readLagMillis` is now the time from the start of the poll before the one that reported a
socket until its Confirm was handled. That is an upper bound, and costs no system call; the kernel's receive timestamps would
be exact, and were not tried.

- Sockets that await an answer are read before the others, and a busy thread polls again after 0.2 ms. Neither adds capacity,
  so `seenReadLagMillis` shows what the other sockets pay.
- A thread gets 5,000 writes/s, not 6,250. This follows from the 115 µs a write above, and was not measured at 75,000/s.
- A paste went through a doubling buffer and two more copies. It is now copied into one buffer of its size, and by the decoder.
  A node sends to all viewers in turn, so all of them hold a partial paste at once; the hot board therefore has its own process,
  with 3 MiB of touched heap for each socket.
- The relay holds Changes and cursors as a node does. Otherwise it would send more packets than the node that it bounds.

Only short runs on a shared machine checked these: at 1,500 writes/s against one relay thread, the lag's p99 was 0.29 ms
in sending, 0.55 ms in reading Confirms and 0.81 ms in reading Changes.
