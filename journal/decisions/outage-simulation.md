# Long outages in the random simulation

## Problem

Several bugs stalled a claimed object when an outage met a full heap or disk, and no seed found them. A seed's outage lasted up to 20 s, its leases were
mostly shorter, and progress was checked only after the faults had ended.

## Decision

Seeds from 2,000,000,000 on run `OutageRun`: one outage of 36 to 135 s within a lease of 310 s, on 3 to 5 nodes that hold a part of up to 49 objects in memory. Some have
small disks, a crash or a failed link. A range of its own leaves the existing seeds as they were.

An object that a live node runs 1 s into the outage must confirm each write within 15 s. Any other write must be confirmed or refused by then. With small disks a refusal is
allowed for every object, because a missing image is a known issue. An object whose move meets the outage's start counts as not running.

## Results

| Build | Seeds | Failures |
|---|---|---|
| 0.3.0 | 90 | 5, each a write to a held object without an answer |
| This one | 380 | 1: [restores held memory](../bugs/restores-held-memory-through-an-outage.md) |

## Wrong guesses

- Budgets of 0.5 to 4 MiB beside a log of 4 MiB in the heap failed 12 of 50 seeds with `overloaded`. No node has such a log, so it is now an eighth of the budget. On a small disk the budget is
  32 MiB instead, because a full log makes writes wait by design. A small journal disk thus meets a small memory limit, but not a small budget.
- One seed was not served within 38 s of the outage's end. A deleted object waited for its outbox, whose backoff had reached 51 s. I first added that delay to the final timeout, which hid [a bug](../bugs/outbox-backoff-outlasts-an-outage.md).
