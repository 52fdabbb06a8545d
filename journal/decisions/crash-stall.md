# The stall after a kill

## Problem

A kill stalled writes for 0.7 to 1.4 s, against a goal of 0.4 s. One kill was traced on 32 idle cores, at 09acfea7: three nodes, `whiteboard` at
15,000 writes/s for 45 s, and S3's latencies. Temporary code recorded the kill, each bucket request, and each step of the 161 boards with a waiting write.

| Step ends, ms after the kill | Median board | Last board |
|---|---|---|
| The revocation is sent | 69 | |
| Revoked; closed | 148; 279 | |
| The client's socket is closed | 39 | 122 |
| Its new socket starts the activation | 130 | 251 |
| Head read | 175 | 280 |
| Tail decoded | 350 | 399 |
| Claimed | 444 | 616 |
| Witness stored | 486 | 695 |
| Confirmed | 505 | 708 |

Of 14 s of CPU in that time, the JIT compilers took 3.4, the shards 2.8, the generator 2.6, decoding and replay 1.3, the S3 client 1.2 and the emulator 1.1.
The two writes of each board are 300 ms of the 708, and only [succession](succession.md) removes them.

## Changes

**The order in which Linux closes sockets.** Nothing happened in the first 69 ms. The kernel closes a dead process's files from the highest descriptor
down, so the ports and the heartbeat connections, which are opened first, closed after all client sockets. A client's first reconnection even
succeeded, and waited in the backlog. With 4,000 later sockets, an early one closed after 75 and 82 ms, and after 2 and 4 ms with a duplicate at a high
descriptor. The delay grew with the number of sockets, so small tests never showed it. The order is not documented; if it changes, only the gain is lost.

**[An S3 client on Netty](s3-client.md)** takes a fifth of the CPU in a first burst. Registering two counters for each request was then among the
largest compilations, and is now done once.

**A rehearsal at the start.** Flight recordings of a first failover showed the loops linking call sites, one after another: lambdas, pattern switches,
and records' `equals`. Counts of both survivors in the first 0.9 s, on a busy machine:

| | Call sites linked | Compiled methods that were deoptimized |
|---|---|---|
| No rehearsal, two runs at 1,500 writes/s | 305; 289 | 85; 83 |
| Through the test kit, with 3,600 writes and 10 s of CPU | 105 | 77 |
| `FailoverRehearsal`, with 1,080 writes and 2.8 s, at 3,000 writes/s | 28 | 25 |

The test kit's version had no write in flight at the kill, and so missed the catch-up of subscriptions.
The price is that a node has the simulation on its class path, and that each port has a second implementation in the JVM. It runs at once, since loading
those later would discard compiled code under load. Not possible with ZGC in JDK 25: an AOT cache with linked call sites and profiles
([start-up time](startup-time.md)). Not built: compiling lambdas and switches to plain classes, which needs another compiler in the build.

**Earlier hedges for the three writes of a recovery,** after 50 ms instead of 120. In 300 simulated kills with heirs, the slowest write's median stayed at 208 ms, and
its 95th percentile fell from 309 to 279. That is less than I had computed. Hedging reads after 40 ms instead of 80 gained nothing (204 and 289), and was dropped.

**No backoff for a client that waits.** A client tries its preferred node first, which is the dead one, and then the next, each after a random delay: up to 50 ms
together in Java, and 100 in TypeScript. With a pending call, the first round now has none. It was not timed.

**The Java client's hedges.** After a silent failure, 16 of a client's sessions tried another node, and the others only once one of those had a new owner.
They thus waited for two failovers in series. The bound is now 256, above the 161 sessions that were writing. Found by reading.

## Result

One kill of each on the idle machine, with the load above and without heirs. The last two have the new S3 client, the hedges and the order for the peer port.
None has the order for the client port or the reconnection without backoff. The three writes' random latencies differ by more than some of the gains.

| | Before | Without the rehearsal | With it |
|---|---|---|---|
| The revocation is sent, ms after the kill | 69 | 25 | 15 |
| The log is closed | 279 | 291 | 143 |
| The last tail is decoded | 399 | 391 | 258 |
| Slowest write, ms | 706 | 727 | 593 |
| Other owners' p99 over 5 s, ms | 44 | 29 | 19 |
| CPU of the JIT's C2 in the stall, s | 3.0 | 2.3 | 1.8 |
| CPU of the S3 client's main threads, s | 1.2 | 0.3 | 0.3 |

The rehearsal took 1.4 to 1.5 s of CPU. Its effect on the steady state, on readiness and on a restart of all nodes was not measured.

In the simulation, which has no CPU time, 150 writing boards stall for these times: the slowest write's median and 95th percentile over 40 kills, in ms.

| | S3's latencies | And 30% spurious conflicts |
|---|---|---|
| Each board is claimed first | 434, 528 | 820, 1,784 |
| The survivors are heirs | 216, 269 | 239, 433 |

So no saving of CPU reaches 0.4 s without heirs.

## Not changed

- **The timeout for silence.** 0.75 s outlasts two retransmissions by TCP, and a node that stops for longer cannot be told from a dead one. On starved
  machines it rises to 3 s, which is why [a zone took 2.6 s](nine-machines.md); without that rise, live nodes were revoked.
- **The second read of the witness.** It runs beside the claim's write, and an heir makes neither.
- **Prefetching heads from the log.** It is the next step once heirs run: with the rehearsal, the last head came 100 ms after the close, because its socket came late.
- **Standby states.** The median state was loaded 26 to 43 ms after its tail. Decoding and replay still take 1.3 s of CPU for a log of 45 s, and a longer one was not traced.

**Wrong guess.** On the busy machine, 0.5 s passed between a board's start and its confirmation, and reattaching looked expensive. On the idle one it was 13 to 19 ms.

## All changes together, with heirs

`fault-run bench --direct-sockets --profile whiteboard --rate 15000 --warm-up 40s --trials 1`, alternately on 32 cores, each commit with its own harness and new seeds.
The logs are 40 s long, so this is not the steady state. No run had a violation or a failed write. The host disturbed the release's first run.

| | 4cbd8af1 | 01bd442a |
|---|---|---|
| Slowest write, ms | 674; 746; 598 | 346; 335; 288 |
| Other owners' p99, ms | 56; 58; 45 | 21; 20; 20 |
