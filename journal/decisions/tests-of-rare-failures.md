# Tests of failures that only some seeds show

## Problem

Several simulation tests passed by their seed, and others had been given looser bounds after a change of the random draws. Any change of the code draws other faults, so either kind can break a build or hide a regression.

| Scenario | Seeds that fail the original bound |
|---|---|
| One node loses packets: a wait of 5 s or more | 6 of 60, up to 7.1 s |
| The same: a second withdrawal | 7 of 60 |
| One node is a hundred times slower: a wait of 5 s or more | 8 of 400, up to 8.1 s |
| All nodes lose 5%, 15% or 30% of their packets: a resignation | 1, 4 and 0 of 40 |
| A move: a median stall of 65 ms or more | 6 of 6, at 86 to 88 ms, since a move waits for its witness |
| Five slow nodes: a healthy one withdraws beside an isolated one, after a partition | 11 of 40; 0 of 40 without the partition, and 0 of 40 at two thirds of the slowdown |

## Decision

Each has two tests. One asserts the original bound for every seed up to the first that fails, and is expected to fail; it tries so many that a miss has a chance below one in a million.
The other must pass, and limits the failures among 24 seeds to what chance explains at the measured rate, or for a median a bound just above the measured one. A looser bound on one seed was rejected, because it also admits a regression of every seed.
