# A commit beside a late third disk

## Problem

A commit needs three disks, or two with a commit mark ([why](../bugs/unrecorded-loss-after-rollback.md)). The owner skipped its
wait of 2 ms for the third disk only if that disk was a whole tick of 100 ms behind. A follower that lagged by less therefore
cost every commit the wait and a second round trip, which is more than a dead follower costs.

## Options

The table has the median of 401 HTTP writes in the simulation, in virtual milliseconds, with syncs of 0.05 to 1 ms.
The columns are the round trips to the two followers. Without any delay the median is 2.9. Each row includes those above it.

| | 1, 1 | 1, 2 | 1, 5 | 1, 30 | 1, dead | 5, 5 | 5, 30 |
|---|---|---|---|---|---|---|---|
| Wait 2 ms unless a tick behind | 3.7 | 4.5 | 7.0 | 7.0 | 5.2 | 7.5 | 15.1 |
| Wait unless the last timeout was missed | 3.7 | 4.5 | 5.2 | 5.1 | 4.9 | 7.5 | 13.0 |
| The owner offers its synced end | 3.7 | 4.5 | 4.3 | 4.2 | 4.2 | 7.5 | 8.2 |
| The timeout is two syncs | 3.7 | 4.1 | 4.2 | 4.6 | 4.1 | 7.6 | 8.1 |

## Choice

The last. A follower that has synced an entry, and hears that the owner has too, knows of two disks without a second round trip.
The owner syncs its own mark on the first acknowledgement. One round trip and two syncs are the minimum: the owner's disk must differ
between a write that was confirmed and one that never left it, so it must sync after an acknowledgement.

An offer outlives its ensemble, since the follower may sync much later. The owner therefore offers nothing under the joint rule, and the
new ensemble must reach the last offer before the lease names it. Otherwise a removed follower could declare a false loss.
`tools/model/rollback.pml` fails without each of these conditions.

The timer keeps running while the wait is skipped, so one commit on time restores the path without extra syncs.
The request for a mark remains, for an owner whose own disk is the late one, for the joint rule, and for a follower of the previous release.

## On real processes

Three nodes on a busy machine, with journals in memory and proxies that add the round trips. Medians in ms, of 5 s each:

| Writes/s | 1, 1 | 1, 2 | 1, 5 | 1, 30 | 1, 300 | 1, dead | 5, 5 | 5, 30 |
|---|---|---|---|---|---|---|---|---|
| 100 | 3.9 | 3.9 | 3.9 | 3.8 | | 3.3 | | |
| 2,500 | 2.2; 2.1 | 2.7 | (11.9) | (8.2); 2.6 | 2.2 | 2.4 | 6.8 | 8.2 |

In the two measurements in parentheses, other nodes owned boards, so writes were forwarded through the proxies. Each was the third of its cluster.
Why the boards were placed there was not traced. The shorter timeout's cost in a healthy cluster was not timed.
