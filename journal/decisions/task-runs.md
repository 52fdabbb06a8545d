# Numbering and cancelling the runs of a task

## Problem

A rolling restart started 2 of 6 running tasks again while their first runs went on. Both runs had the same id and `attempt` 1,
so the outside service could not tell them apart, and nothing stopped the first.

## Options

They were compared by reading; none was measured.

| Option | Verdict |
|---|---|
| A stored counter for each task | A commit before each run, and a declared loss would reuse numbers. |
| A pair of epoch and counter | Exact, but an outside service wants one number to compare. |
| `epoch << 20`, plus a counter of the object | 61 bits, which JSON readers round. A busy object also exceeds the counter. |
| `epoch * 1000`, plus a counter of the task | Chosen. Nothing is stored, and it stays below 2^53 until the year 2255. |

A task has 10 attempts in an epoch, and further runs only if its result lacks memory, each after a retry delay. An epoch is at least the time of its
start in milliseconds. So a number can reach those of the next epoch only after 990 such repetitions, in an epoch that is ahead of the
clock by more than the minutes that they take. The clock check bounds that lead to about a minute.

## Cancellation

A stop interrupts each run, and keeps one that waits for a thread from starting. Waiting for the runs instead would stall the object's
move for up to the task timeout. A paused or partitioned node cannot be reached, which is why the number is needed as well.
