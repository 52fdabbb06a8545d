# Many plain sockets on one script

## Problem

Cloudflare's API has no broadcast, so programs loop over `getWebSockets()`. Each send was an effect, an event and, for a forwarded socket, a copy on the link.
Each open and close drained the object's pipeline and ran alone. With 5,000 viewers a board delivered a quarter of its writes at best, and 3,000 joins took 25 s.

## Design

- **The worker recognizes the loop.** Consecutive sends of one message are one operation, which becomes `publish` when it has reached all plain sockets or all but one.
  The node could compare a list of ids instead, but that list is 85 KB of JSON for each message to 5,000 sockets. Both sides have the same set at that point, because attaching and closing are ordered by commits.
- **The feed carries plain frames,** which `tenure.v1` readers skip. Its invariant already orders them with a socket's own sends and its close. A node of peer protocol 4 would
  deliver them to the wrong sockets, so while one holds a socket, each socket gets an event as before.
- **A close no longer precedes its transaction's write for a plain socket.** That rule keeps a Change from a revoked subscriber. It would have dropped a publication from before the close.
- **Publications are paced on a busy node.** The acknowledgement of a socket's own message ends its wait, so a protocol that answers with a broadcast is not delayed.
- **Opens and closes of plain sockets are pipelined.** A close waits only if its open has no commit yet, so that a refused socket gets no handler.
- **Ephemeral messages are chosen by a prefix, for each socket.** A setting for the class would keep the program portable, but would relay to and from sockets that have not authenticated yet.
  They are acknowledged at once, so the admission window underestimates the delay of that socket's other messages.

## Measurements

The set-up is that of [the fairness runs](script-fairness.md#measurements). The generator counted deliveries, and did not check their content. The changes were timed together.

| Load | `b760fb52` | `d46b89f6` |
|---|---|---|
| 5,000 viewers, 100 writes/s and 200 cursors/s: writes delivered | 4%, 9%, 20% | 100% in each run |
| Their p99 until seen, ms | none of the measured ones arrived | 65, 69, 61 |
| CPU a delivery, µs | 74, 34, 14 | 2.6, 2.5, 2.6 |
| 3,000 joins in 3 s: admitted after 10 s | 796, 940, 1,863 | all, after 3.0 s |
| Their refusals | 12,162, 11,578, 9,655 | none |
| The slowest write meanwhile, ms | 7,707, 5,686, 3,396 | 31, 45, 40 |

In the worker alone, on a loaded machine, a write with its cursors to 5,000 sockets took 23 ms before, 10 to 13 ms as a publication, and 3 ms once a send touched two objects
instead of five and the list of sockets was cached. I had expected the node's part to be the only large one; the loop was bound by cache misses.

`random-sockets.test.ts` compares what each socket receives with `workerd`. It found one difference: `workerd` sends an unpaired surrogate as invalid UTF-8, on which clients close.

An independent test on real processes compared each socket's messages with its room's SQL log, with loops, rollbacks, joins, ephemeral prefixes and a move to a spare worker. It found no loss,
reordering or early output on 1,630 sockets under worker kills and deploys, 986 under a pause and a crash with a wiped disk, and 592 beside a node and a bundle of `b760fb52`.

## Left to do

- While a node of peer protocol 4 holds one of an object's sockets, its ephemeral messages are dropped.
- A loop over a tag, or one that omits two sockets, is still a list of ids.
- Many clients that each get a large state from SQL are limited by the application's query in one worker. That load was not measured again.
