# The client port, and fan-out to a crowded object

All figures are from three nodes on a 32-core machine that ran other work, at the load averages
given. Compare CPU and neighbouring runs; the latencies are mostly scheduling delay.

## Threads and batches

Sockets are served by I/O threads. Each exchanges one task per loop iteration with the core loop, in
each direction, and writes one WebSocket message per socket for all queued frames. Timeouts are
applied by a sweep twice a second instead of a timer per message.

| Traffic (load 39 to 47; HTTP enters at one node) | Rate | p50 | p99 |
|---|---|---|---|
| HTTP `PUT` 100 B, 256 connections | 40,800/s | 5.7 ms | 17 ms |
| HTTP `GET` 100 B, 256 connections | 49,100/s | 4.8 ms | 12 ms |
| HTTP `PUT` 10 kB, 64 connections | 11,100/s | 4.9 ms | 21 ms |
| HTTP `PUT` 1 MB, 8 connections | 172/s | 37 ms | 261 ms |
| HTTP `GET` 1 MB, 8 connections | 1,060/s | 7.1 ms | 16 ms |
| Plain WebSocket, logged echo of 100 B, 64 sockets with 16 in flight (load about 40) | 192,000 to 223,000/s | 4.2 ms | 12 to 22 ms |

These are closed loops. A small HTTP request costs about 24 µs on an I/O thread. Java code was
expected to dominate that, but in a JFR profile no method had over 6% of the samples, and system time
was most of the threads' CPU: without pipelining, a request is a read and a write of its own. Sending
head and body as one Netty message changed nothing measurable. For 1 MB writes, buffer growth was 24%
of the loop's samples, because a small field after a large one doubled the buffer. `ByteWriter` now
leaves slack; the rate went from 162/s to 172/s, which is within the noise. What remains is that a
forwarded megabyte takes about 2 ms of loop time over both nodes, in copies and TLS.

With 10,000 boards and one socket each, the heap grew by 9.3 kB per board, of which Netty had 2.3 kB
(class histogram, ZGC). Direct buffers were 9.8 MB in all. S7 allows 16 KiB.

One client that sends messages of 1.3 million Pings gets 3 million Pongs a second, while another
object's p99 goes from 10 ms to 16 ms: a socket has at most 2,048 frames on their way to the loop.

## Fan-out

200 editors at 30 Hz and 1,000 viewers are 7.2 million deliveries a second. The first version encoded
each Change once and sent it over each link once, but still did work per write and subscriber. Its
first run (load 92) collapsed: confirmations took a minute, objects changed epoch, and the collector
used more CPU than anything else. The suspected cause was that every lagging subscriber's backlog
held a few small objects per Change.

An object with 32 or more sockets now releases its output in rounds. A round's Changes are one shared
run, and the pause after it is 8 µs per subscriber, at most 20 ms. A per-object change log with a
cursor per subscriber would avoid the pause, but every gateway would need a copy of it.

| | Per write | In rounds |
|---|---|---|
| 200 editors and 200 viewers, alternating, load 84 to 106: I/O threads, cores | 1.49, 2.10, 1.67 | 1.54, 1.54, 1.45 |
| the same: core loops, cores | 0.61, 1.00, 0.90 | 0.96, 0.96, 0.88 |
| the same: p99 of other boards | 53, 22, 30 ms | 21, 17, 20 ms |
| One node, 1,000 viewers that never read, about 7,000 writes/s: slowest write of another board | 3,372 ms | 580 ms |
| the same: direct memory | 1,175 MB | 502 MB |

The expected large saving of loop CPU did not show while readers keep up; the gain is with readers
that lag. The collapse cannot be credited to the design alone either, because the load generator had
too few threads in that run and was itself the slow reader.

The I/O threads write broadcasts eight sockets at a time, and confirmations in between. That went in
with the rounds and was not measured by itself.

| With rounds, load 33 | Seen, p50 | Seen, p99 | Generator's send lag, p99 | Other boards, p99 (4.7 ms alone) |
|---|---|---|---|---|
| 200 editors, 1,000 viewers | 12 ms | 52 ms | 14 ms | 14 ms |
| again | 19 ms | 180 ms | 56 ms | 29 ms |
| One board at 50,000 writes/s, 10 editors | 2.6 ms | 12 ms | 1.6 ms | 10 ms |

The first two rows move about 1.5 GB/s and take two cores of I/O threads. They miss S6, and no run
kept other boards within 20%; the generator and the nodes competed for cores in all of them.

## A megabyte

`tenure bench-interfaces` showed no gap between the interfaces, and one between sizes: a 1 MB write takes 15 to 20 ms of CPU over
three nodes. I expected the copies of a forwarded body to dominate. In a profile of all threads on busy cores the loops had 27% of
the samples; their largest items were socket reads and TLS at 1.6% each, and no copy had over 0.7%. One copy was needless, since a
frame's body was moved to make room for its length, and is gone; its gain was not timed. Removing the others needs shared buffers
across the peer transport, and was not done.
