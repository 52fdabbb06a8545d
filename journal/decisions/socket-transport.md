# epoll or io_uring

## Problem

Client sockets took about 40% of the CPU at saturation. Under epoll, each read and write is a system
call of its own. io_uring submits those of one loop iteration together, and a multishot receive needs
no request for each read.

## Options

All use Netty 4.2.21 on Linux 7.3. Commit a68715d adds the three io_uring options, and 2369d68 removes them.

- **epoll.**
- **Plain ring** for client sockets: a poll and a receive request for each read, and batched submission.
- **Buffer ring** for client sockets: one multishot receive for each socket, into 128 shared buffers of
  64 KiB that the kernel consumes incrementally. These rings have one issuer and defer their task work.
- **Everywhere:** the buffer ring, and plain rings for peer sockets and the core loop.

## Why the first attempt hung

Commits dbcff7e and 9982023 never served a load. Three failures came in turn:

1. Peers could not connect. An accepted socket moves to the loop that suits its purpose, and that move
   did not work between rings. Stopping reads and waiting 20 ms before and after the deregistration
   got past it.
2. Nodes halted with EINVAL from `io_uring_enter`. Netty registers the ring's descriptor for one thread,
   and [the watchdog](core-loop.md) moves the loop to another. Turning off `SINGLE_ISSUER` was expected
   to be enough, and was not. The new thread has to register the descriptor again, by reflection.
3. The cluster formed, but no load completed. **A ring request belongs to the thread that submitted
   it.** After the watchdog has moved the loop, the old thread finishes its turn and exits, and the kernel
   cancels its requests. Netty takes ECANCELED for its own cancellation and does not poll again, so the
   peer sockets stay open and are never read. A patched Netty showed four cancelled polls on each node.
   With old loop threads parked for ever, loads complete.

That leaks a thread for each detached turn, so "everywhere" is fit only for measurement. Client sockets
stay on one thread, and need none of the three workarounds.

## Measurements

Three nodes, the generator and the emulator on an otherwise idle 32-core EPYC virtual machine. Each cell
is the range of three alternating runs. Cells marked * have two, because the script's timeout ended the
first round early. CPU is per write, over all nodes.

```sh
bin/tenure bench-local --skip-read-back --rates 150000,150000,2500,max --in-flight 32768 \
  --warm-up 2s --duration 3s --node-java-options \
  "-Xms12g -Xmx12g -XX:+AlwaysPreTouch -Dtenure.experiment.clientTransport=BUFFER_RING"
```

| | epoll | Buffer ring | Everywhere* |
|---|---|---|---|
| 2,500/s: p50, ms | 0.69–0.91 | 0.72–0.89 | 0.93–0.96 |
| p99, ms | 2.2–2.4 | 1.8, 2.0, 118 | 2.1–3.0 |
| CPU, µs | 1,160–1,303 | 1,209–1,236 | 1,396–1,421 |
| 150,000/s: p50, ms | 1.8–2.8 | 1.8–2.6 | 2.8–2.9 |
| p99, ms | 9–15 | 10–11 | 10–16 |
| CPU, µs | **57–59** | 60 | 61–63 |
| Saturation, 1,000/s | 477–493* | 425–537 | 479–480 |
| CPU, µs | 26–27* | 24–29 | 25–28 |

The 118 ms and the 425,000/s are from the first round, in which the host withheld CPU time. With
everything on 8 cores of a shared machine, where CPU is the limit (4 GiB heaps, three alternating runs):

| | epoll | Plain ring | Buffer ring |
|---|---|---|---|
| 50,000/s: CPU, µs | 91–96 | 92–95 | 93–98 |
| Saturation, 1,000/s | 172–177 | 150–175 | 172–190 |
| CPU, µs | 29–32 | 31–35 | 27–30 |

At two writes a second, in their first minute on a busy machine, three nodes together used 361–373 ms of
CPU a second with epoll, and 332–383 ms with the buffer ring.

## Wrong guess

The cost was taken for that of the system calls, and it is that of TCP, which io_uring runs too. One
gateway thread at saturation under epoll made 6,015 receives, 3,815 sends and 293 waits in a traced second.
No receive was empty, and there was no `epoll_ctl` or `ioctl`. The gateway threads' profile, on 8 cores:

| Work | Share |
|---|---|
| Send, of which loopback delivery to the client is most | 25% |
| Receive | 16% |
| Within it, acknowledgements that the receive sends | 9% |
| Waiting, of which context switches are three quarters | 20% |
| WebSocket decoding and the handler | 13% |
| Netty's outbound pipeline | 5% |

Entering the kernel and looking up descriptors, which is what a ring saves, is a few percent of these
threads. So there is no second read to remove either. Only fewer packets and wake-ups would help.

## Choice

epoll. The buffer ring may save up to a tenth of the CPU at saturation, within the spread of the runs,
and costs 3% more at 150,000/s. That does not pay for a second native library and a second transport to
test, and epoll would have to stay for the core loop and for hosts that disable io_uring.
