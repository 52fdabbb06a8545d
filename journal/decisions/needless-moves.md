# Moves after an overload

## Problem

At full size the balancer moved 4,473 boards in 50 s of steady state, which followed the creation of 52,020 boards. That run's samples are gone, so the cause is inferred.
Nine real nodes moved none in steady state. A simulation with the Java library's hashing, 18 nodes and 7,200 boards on a limited bucket moved 928 after their creation:
refused clients had gone to other nodes, their boards were created there, the sockets returned, and the boards followed.

A later run of 60 nodes showed two more faults. One empty node made all others move about 600 objects without sockets to each other. And after a restart,
44,000 of 84,000 sockets stayed forwarded: sweeps stop while any filling node is congested, and forwarding kept all nodes congested.

## Decision

| Change | Result, simulated with one seed |
|---|---|
| No object moves while the bucket is congested or a failed node's log is undrained, and the pace then rises gradually | 928 moves became 29. Lookups that no longer refuse clients have a part in that, which was not separated. |
| For an idle peer, objects go only to nodes far below the mean | Not measured in a fleet. |
| After a recovery, a node asks its forwarded sockets to move, whatever the congestion | Of 6,000 sockets on 12 congested nodes, 3,027 were still forwarded 80 s after a restart. Now 97 are after 30 s, and 148 boards move instead of 765. |

## What failed

- Sweeps of forwarded sockets after any rise in forwarding kept moving sockets behind a random load balancer. They now run only around a recovery.
- A node judges the bucket by its own requests. If only one node's clients congest it, the others still move a few objects: 23 in a test. Sharing the signal was not built,
  because in a large fleet some node always has a waiting request.
