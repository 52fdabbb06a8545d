# A commit beside a late third disk

## Problem

A commit needs three disks, or two with a commit mark ([why](../unrecorded-loss-after-rollback.md)). The owner skipped its
wait of 2 ms for the third disk only if that disk was a whole tick of 100 ms behind. A follower that lagged by less therefore
cost every commit the wait and a second round trip, which is more than a dead follower costs.

## Options

The table has the median of 401 HTTP writes in the simulation, in virtual milliseconds, with syncs of 0.05 to 1 ms.
The columns are the round trips to the two followers. Without any delay the median is 2.9.

| | 1, 1 | 1, 2 | 1, 5 | 1, 30 | 1, dead | 5, 5 | 5, 30 |
|---|---|---|---|---|---|---|---|
| Wait unless a tick behind | 3.7 | 4.5 | 7.0 | 7.0 | 5.2 | 7.5 | 15.1 |
| Wait unless the last timeout was missed | 3.7 | 4.5 | 5.2 | 5.1 | 4.9 | 7.5 | 13.0 |

Never waiting would double the appends and syncs of a lightly loaded, healthy log. It was not timed.

## Choice

The second. The timer keeps running while the wait is skipped, so one commit on time restores the cheap path.
It changes when a mark is sent, and not what a commit needs. `SlowFollowerScenarioTest` covers both directions.

The second round trip remains. Removing it changes R1 and R6.
