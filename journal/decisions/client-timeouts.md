# Timeouts that measure progress, and hedged sockets

## Problem

In 0.1.0 a 4 MB write never settled at 1 Mbit/s, and a board with one such value never loaded at 256 kbit/s. Yet the
same timeouts, 1.5 s in Java and 4 s in TypeScript, were the largest part of a silent failover.

## What counted time instead of progress

| Timeout | Why it fired | Now |
|---|---|---|
| The node's read timeout | It covered a whole message | It restarts with every 16 KiB, unless input memory is scarce |
| The node's slow reader timeout | Only a completed buffer counted, and the kernel takes more only after megabytes | A partial write counts; `TCP_NOTSENT_LOWAT` |
| The node's Hello timeout | The Java client put its Hello and the large Send into one message | It pauses during a message. Only the new test found this one. |
| The client's, in an upload | Its Ping waits behind the upload, and `bufferedAmount` ends at the kernel | The node sends Pong 0 while the message arrives |
| The client's, in a download | A WebSocket shows no partial message | The node splits its output into 8 KiB messages |

Splitting is a subprotocol offer, not a Hello field or a frame type, because then only the socket's writer knows of it.

A 4 MB value through a throttling proxy, with default timeouts; one run each of `slow-link.test.ts` with
`TENURE_SLOW_LINK_BYTES_PER_SECOND`:

| Seconds to write; to load | Link's floor | Node | Chromium |
|---|---|---|---|
| 1 Mbit/s | 32 | 33.5; 32.9 | 33.2; 33.1 |
| 256 kbit/s | 125 | 129; 129 | 129; 128 |

## Leaving a silent node

Only the last option was built; the others were rejected by argument.

| Option | Objection |
|---|---|
| A shorter timeout | Every gap of a mobile link becomes a reconnect |
| A second socket that wins by completing its upgrade | A pause of 0.5 s drives all clients off a node that still owns their objects |
| A second socket whenever a write is slow | It doubles the opens in an overload or a bucket outage |
| A second socket after an unanswered Ping, which wins only by its Welcome | Chosen. A Welcome proves a path to the object. A losing socket may cost one `onOpen`. |

A second socket that wins restarts a transfer, and could do so for ever. So a transfer raises the delay to 5 s, and the
TypeScript client treats what follows a Welcome as a transfer until the next Pong. Counting an upload from its start was
wrong, because a large write to a node that is already paused then waits the 5 s. A Ping now precedes it.

The first version hedged every silent socket after three ticks. That was metastable: in a benchmark at 75,000 writes/s, a
stall of half a second opened about 6,000 more sockets beside 14,000, and the generator ran out of file descriptors. The
delay now has jitter, an idle socket waits 2 s, and a Java client hedges 16 sockets a node until one finds a new owner.
Browsers share no budget, so they have only the first two.

Doubling the round trip estimate after each silent hedge was wrong too. Behind one balancer address a hedge may hash to
the silent node again, and each such attempt then took up to 12 s.

The cost on a bad link: 20 TypeScript clients of each version at 5 writes/s, through a proxy with a round trip of
200 to 400 ms, 600 ms more on 1% of its reads, and one total stall each of 2, 5 and 8 s. In one run of 75 s, 0.1.0
reconnected 20 times, all in the 5 s stall, and the new client never. The proxy does not model TCP's retransmission backoff.

## Refusals

Retrying every refusal for ever would hide a mistyped type or a bad token. A client that has had a Welcome knows that
its URL and type are right, so the limits depend on that. Retrying every 404 was a wrong guess: it also hid a wrong base
URL, so a node's 404 is told from a balancer's by its content type.
