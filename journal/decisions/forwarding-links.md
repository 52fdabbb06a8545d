# Forwarding between a gateway and an owner

## Problem

Two of three clients enter at a node that does not own their object. Peer frames can be lost when a
connection breaks, a gateway may be the only node that cannot reach an owner, and an HTTP write
without an idempotency key must never run twice.

## Options

| Option | For | Against |
|---|---|---|
| A call with a timeout per message | Simple | A timer per write; no ordering; no shared fan-out. |
| A batched link that resets at the first gap | No buffers | Each broken connection closes every plain WebSocket and makes every request in progress "unknown". It still needs a window, or large states overflow the transport's queue. |
| A batched link with sequence numbers, a window and retransmission | A broken connection and a change of path are invisible | Segments are kept until acknowledged. |

The third was built; the others were rejected on paper. The window needs acknowledgements anyway, so
retransmission adds little. It also makes a relay stateless: routing around is only another path for
the same packets. Retransmission starts only when a packet shows a gap, never on a timer, so a slow
link is not sent its window twice.

Both ends draw an id for the link. With the gateway's id alone, an owner that had dropped a link
could reopen it from a delayed first packet and run its requests again.

## Keeping outcomes known

Work for an owner that is overdue, paused or disconnected is held at the gateway. It has certainly
not run, so it moves to the next owner, or is "refused" at its deadline. Measured with `wrk`, 64
connections of `PUT` without idempotency keys through one of three nodes:

| Fault on another node | Requests | Errors | Slowest |
|---|---|---|---|
| SIGTERM | 185,360 | 0 | 551 ms |
| `kill -9` | 129,390 | 64 | 515 ms |

A third of 64 was the guess for the kill. The likely cause of one error per connection is the closed
loop: each soon reaches an object of the dying process, whose sockets are still open.

## What was wrong

- **Any packet counted as a sign of life.** With only the direction to the owner blocked, the owner's
  probes kept resetting the gateway's silence, no relay was tried, and the session reattached after
  the 15 s link timeout. A one-way partition test found it. Now only a reply counts.
- **One input budget for all.** Writes held for objects without an owner could fill it and get every
  healthy object refused. This was found by reading, not in a run. Sources that have waited 250 ms
  now get only half of it.
- **An isolated gateway answered Pings,** so its clients never left. The fault runner found it. Such
  a node now closes its sessions with a retryable error.
- **Releasing an idle object that has sockets** was considered, with dormant sessions at the gateways.
  They would miss writes if the object were activated elsewhere, so the object keeps its claim.
