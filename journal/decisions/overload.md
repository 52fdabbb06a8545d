# Overload: windows that follow the queueing delay

## Problem

Only bytes were bounded, and the bounds were sized for a stall. Offered 800,000 writes/s, three nodes refused nothing and p99 was
8.6 s. The bounds were also fixed at 128 and 256 MiB whatever the heap.

## Options

Only the last was built. The others were rejected on paper.

| Option | Against it |
|---|---|
| Drop at the owner's mailbox when its delay stands, as CoDel does | It misses the queues before the loop and on the link. Sends have no gaps, so one refusal discards all later ones. |
| One concurrency limit for each gateway or owner | One slow object would lower it for all. |
| Retry as the congestion signal, and the client halves its window | If the queue is in front of the gateway's loop, each Retry wastes a whole window. |
| A window for each socket, computed at the gateway and announced in a new frame | One more frame type. |

The rule is FAST TCP's: `size * target / delay + 8`. It needs no state shared between sockets, and those in one queue converge to
equal windows. A sample goes to the owner and back through the socket's I/O thread, so it covers every queue in the cluster but not
the client's network. A client that obeys resends nothing; the excess is refused in the client, before it costs the nodes anything.
With at most 8 Sends in flight a write pays one comparison, and above that one clock read; that was not timed separately.

HTTP uses the same rule at the owner, with a marker in the mailbox. Timing the requests would have taken long polls for a queue.

## What went wrong

The first two were found on a manual clock (`OverloadTest`), the others on processes, with the nodes on 4 cores.

- **A client that ignored the window took over 80% of the capacity.** My first guess was that its sample was the first Send of a
  burst, so I timed the last: no change. My second was that it escaped enforcement, which was true, but fixing that did not help
  either. What helped was a cut by a quarter at each refusal; probably its samples followed its pauses, when the queue was short.
- **A quiet client was throttled once at the onset,** while the others' queue drained. The first window now has slack.
- **One sample at a time detects too late.** At 4.6 times the capacity each sample takes 4.6 times as long as the last. By the
  third the byte budget was full, thousands of writes went back to their clients, and drained through tiny windows. Samples now
  overlap, one every 25 ms.
- **Not shrinking windows that are not filled** was meant to spare quiet sockets. It did not reduce their number, and the tail grew,
  because those windows grew without a bound. They now only keep a minimum of 32.

| Version | Offered/s | Confirmed/s | p50, ms | p99, ms | Retry frames | Sockets refused |
|---|---|---|---|---|---|---|
| No windows | 230,000 | 119,000 | 1,769 | 7,225 | 357 | 386 |
| One sample at a time | 320,000 | 91,000 | 1,061 | 13,304 | 270 | 895 |
| Overlapping samples | 320,000 | 120,000 | 153 | 790 | 0 | 941 |
| The same | 200,000 | 111,000 | 143 | 1,224 | 0 | 762 |
| Unfilled windows never shrink, three runs | 230,000 | 113,000 to 133,000 | 154 to 228 | 1,385 to 2,090 | 0 | 680 to 806 |
| Unfilled windows keep 32, three runs | 230,000 | 114,000 to 143,000 | 126 to 141 | 713 to 987 | 0 | 690 to 787 |

The rows are from different minutes on a shared machine, where the closed loop gave 69,000 to 159,000/s, so the last four are not
clearly apart. The first two attempts measured the generator instead: on the nodes' cores it fell up to 30 s behind.

## Descriptors

The connection limit was checked on the I/O threads, so sockets that waited for a busy thread were not counted. It is now checked
where they are accepted, and follows from the open-file limit, as does the number of unauthenticated peer connections.

The reserve does not grow with the fleet. Peers can use whatever `--max-connections` leaves, about 160,000 descriptors with the systemd unit, so the reserve matters only where the limit is tight.
A larger one would lower the documented 100,000 connections there, and would not help once clients hold the descriptors.

## A crowd of quiet clients

At 75,000 `whiteboard` writes/s on 32 cores the cluster collapsed: confirm p50 106 s, the shards at 2 cores, the HTTP threads busy.
All runs below are single ones, with three nodes on two or three CPUs of a machine with a load average of 30 to 100.

### Reads starved the answers

The same picture appeared at 30,000/s on 3 CPUs, with **0.1 packets to clients for each write**. An iteration read every ready
socket, but ran 1 ms of turns and 64 sends. Pongs waited in the queue of the Confirms, so every client hedged. A full node answers a
hedge with 503, and a client of the third node of its rotation never reached a round's start, so it retried every 25 ms.
The generator had the same fault: once behind, it read 16 sockets for each 1,024 writes.

| 30,000/s offered, cold nodes | Confirmed/s | p50 | Disconnects | CPU a write |
|---|---|---|---|---|
| One thread for each shard | 9,350 | 15 s | 1,100 | 319 µs |
| The pool of loop threads | 25,500 | 2.5 s | 55 | 117 µs |
| The pool, and reads limited to a fifth (`ReadPacer`) | 29,400 | 1.5 s | 0 | 101 µs |

I first credited the whole gain to the limit on reads; the second row corrected that. The last two rows are not clearly apart, and
another run of the first kind confirmed all of 20,000/s.

### The 17 violations

Their text was lost, and they did not recur. Six runs of the old code, with confirm p50 from 1.4 to 141 s, up to 12,094 disconnects,
nodes at their connection limit and in one run three revocations, had none. The likeliest cause is unproven: a subscriber that could
not reconnect to full nodes was reported, after the timeout, as having seen different changes. That case now has its own text, and
`bench-local` prints every text.

### What limits a client with three writes in flight

| Option | Result |
|---|---|
| An increment of 1 for every window | Not built. A commit that is merely slow would cut every user to one write a round trip. |
| The shard's minimum delay as the signal, as in CoDel | Not built. A policer drops packets without a queue, so the minimum stays low. |
| Clients send when their last write is answered | Not built, for the same reason. |
| The share of slow objects sets an interval for all sockets of the shard; windows shrink only behind a real queue | Chosen (`OverloadDetector`). |

What went wrong, the first two in `CrowdOverloadTest`:

- **All samples began at the start of a period.** In a growing queue they finished together, 0.6 s apart, and detection took 2 s.
  Spread over the period it takes 0.6 s.
- **Windows halved once a round trip,** which was 3 s by then, so the delay settled after 12 s. A socket now starts from the shard's
  delay, and it settles after 3 s, at 170 ms.
- **A reconnected client got Retry for a window that it had not received,** because nothing had been answered on its socket yet.
- **The interval ended after 3 s.** Under a packet limit the losses returned each time, and presumably caused that run's hedges. It
  now fades out over 7 s; that change was not measured under a packet limit.

| Run of 60 s, with `--shed` | Admitted/s | p50, ms | p99, ms | Disconnects | Recovery |
|---|---|---|---|---|---|
| 70,000 packets/s; 3,000 to 15,000 writes/s; before the last two fixes | 14,700 | 150 | 807 | 34 | 1 s |
| 3 CPUs; 5,000 to 30,000; before the last two fixes | 25,200 | 104 | 4,358 | 236 | 0 s |
| 3 CPUs; 5,000 to 40,000; before them | 18,800 | 465 | 33,423 | 759 | 1 s |
| 3 CPUs; 5,000 to 30,000; final | 29,000 | 30 | 1,081 | 22, with the warm-up | none: p99 was 0.4 s before, 0.2 to 3 s after |
| 3 CPUs; 5,000 to 45,000; final, journals on tmpfs | 41,900 | 46 | 4,653 | 416, with the set-up | p99 10 ms after 4 s, but not steadily: 5 ms before |

The packet limit was an nftables `limit rate over` on all client and peer ports of a network namespace; 3,000 writes/s took about 47,000
packets/s. In the last run two thirds of the seconds had a p99 below 240 ms, and two episodes had several seconds. In one of them a
peer also found a node silent; other processes shared those CPUs, but the cause is not established. The earlier long tails fit the disconnected sockets, which shed nothing and then drain through a small window. 50,000/s without
`--shed`, on 12 cold shards and 2 CPUs, still collapsed (p50 135 s, 18,996 disconnects, the generator 12 s behind), without a wrong answer.
