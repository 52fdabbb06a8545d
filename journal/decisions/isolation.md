# A node that peers cannot dial

## Problem

With the peer port of one node blocked, that node stayed ready and claimed objects that no other node could reach.
Isolation was judged by heartbeats, whose replies return on the connection of the node that asks. Frames travel one
way on each connection, so the node heard every heartbeat and no frame. The simulation had only blocks of packets,
which silence heartbeats in both directions. Its random runs also checked progress only after all faults had ended,
so no lasting fault could fail them.

## Options

- **Answer on the caller's connection.** It would hide the fault for calls, but a gateway still could not open a link
  to that node. Not built.
- **Count the time since any frame arrived.** It needs no message, but passes a node that hears only one peer and can
  send only to another. Not built.
- **An echo through the ordinary lanes.** Chosen: four small calls a second for each node, whatever the fleet's size.

A node with a wrong advertised address would still have been ready for about ten seconds, until it had seen its peers
renew twice. A rolling deploy would have gone on to the next node. Readiness therefore waits for the first echo.

The simulation now blocks dials, and a tenth of the eligible runs keep one such fault through the final requests.

## Commands

`restore` and `delete` are sent once, so they cannot simply be repeated on another path. An echo finds a path first.
If there is none, the outcome is now "refused" after 5 s instead of "unknown".

## Releases in a bucket outage

A node knew of an outage only from a failed request of the same bucket client, and the first such request was the
release itself. In the simulation, of 300 objects, a rebalancing stalled 12 and a shutdown 64; memory pressure stalled
13 of 30.

| Evidence before the stop | Cost | Misses |
|---|---|---|
| The last lease renewal | none | an outage up to 3 s old |
| A read | one GET | an outage of writes alone |
| A write of the object's own head | one PUT | an outage that starts within the next two writes |

Moves, drains and evictions use the write. The release of an object that was idle for a whole timeout uses the read:
the write would add an estimated 0.3 PUTs per 1,000 whiteboard writes, for objects that nobody is using. Closing the last
window needs a move that does not involve the bucket, with the tail in the target's log. That changes R12 and R14, and was
not built.

## Two seeds that failed on progress

One kept an ensemble at two disks for five minutes: a follower that was slow at the moment of its removal was
excluded for ten leases, even with no spare. It is now only ranked last. In the other, the check was wrong: it fixed its
timeout before a late lease write named a second lost disk. Both are in `EnsembleRaceScenarioTest`.
