# The core loop: sockets and handlers on one thread

## Problem

A write passes the gateway, the handler, two peer sockets and the journal. A wake-up across cores
costs about 35 µs on the development machine, against about 6 µs for a send and a receive, so each
change of thread on that path costs more than the work. But a handler that blocks may delay only its
own object, which argues for running handlers elsewhere.

## Options

Both sides exist in the code, because slow turns use a pool and the bulk lane uses its own threads.
Three alternating runs, in one JVM, on 32 cores with a load average of about 85 from other work. The
thread changes suffer most from that load, so read the ratios as upper bounds.

| An empty turn that submits the next | Time per turn |
|---|---|
| Inline on the loop, with the watchdog | 36, 31, 39 ns |
| On a pool thread, completed on the loop | 52, 63, 49 µs |

| Round trip of 200 bytes over mutual TLS | p50, µs | p99, µs |
|---|---|---|
| Sockets served by the loop (replication lane) | 30, 31, 26 | 236, 137, 146 |
| Sockets on other threads (bulk lane) | 283, 217, 175 | 1,381, 2,248, 1,502 |

## Choice

Turns run inline, and the loop serves the replication and forwarding sockets, which
[now share a connection](tail-latency.md#system-calls-and-wake-ups). A watchdog samples a
counter every 2 ms. When it sees the same turn three times, it takes the loop with a compare-and-set
and starts a new thread on it; the old thread posts the completion and exits. The turn pays two
atomic operations and no clock read. The watchdog parks after 10 ms without a turn. A turn that only
waits for a core gets 50 samples, because [replacing its thread gained nothing](tail-latency.md#stalls-on-the-loop).

A blocked handler held the loop for 6.7 ms at the median and 14 ms at most, in 100 trials. That is
the price, and it is paid once per object, because the object is then marked as slow. None of 20
million empty turns was detached by mistake.

## What did not work

- Netty's `ManualIoEventLoop` cannot change its owner: `inEventLoop` is final, and the owner is set
  once. `TransferableEventLoop` is a smaller event loop around the same `IoHandler`.
- Running a turn where its message is decoded would leave Netty's frames, in the middle of a read,
  on the stack of the thread that is abandoned. So turns run only at the top of an iteration.
- A time limit read from the clock would take a garbage collection pause or SIGSTOP for a long turn.
  Counting samples does not, because the watchdog is paused too.
