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
