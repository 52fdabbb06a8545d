# Plans and phases for an activation

**Problem.** `core.object.ownership` was 49 classes in one package. `Activation` (924 lines) decided and acted in the same callbacks, under five flags.
`ClaimedObject` (965 lines) had seven, and also held hibernation, purges and restores. `Locator` (746 lines) mixed waiting requests with placement.
Deferred loading and transfers by record both have to change this code.

## What was built

| Before | After |
|---|---|
| One package | `activation`, `directory`, `claim` and `residency`, each using only the later ones. `ArchitectureTest` checks that. |
| Branches in `Activation` | `ActivationPlanner`, two pure functions with a table test, and one `switch` that carries out a plan |
| Its flags | `Activation.Phase`, and `StateDraft` for the loading state |
| `Locator` | `Locator`, `Lookup` and `PlacementSelector` |
| Four life-cycle flags of `ClaimedObject` | `ClaimedObject.Phase`. `StateResidency` has the state and the image, and `ObjectEdits` the purges and restores. |

The other three flags of `ClaimedObject` were no phases: a checkpoint's pacing, a queued background task, and a running mark for a backup. They remain as state of their own.

- **The order of the packages.** With the directory on top, as its interface suggests, `Activation` needed its result types and its placement through an interface of 45 lines.
  "Who owns it" is below "how to become the owner" instead.
- **Placement is not in the planner.** Selecting a node starts evictions and logs refusals, so it follows the plan.
- **Two planner functions,** because the lease is read between them. The second runs again after the wait in the queue, since a denial can change its result.

## Checks

A seed's digest covers every frame and write with its time. Of 400 seeds, 399 had the same digest before and after the change of `Activation` and `Locator`.
In the other, an incarnation that has ended no longer reads a head again. For `ClaimedObject`, 199 of 200 were equal. The other showed a line that belonged to the removal of format 4,
and 100 of 100 were equal on top of that removal. One more change is deliberate: the end of a claim cancels its reload.

## Size

At `80bd4491` the four packages have 9,462 lines, against 10,762. **That is due to code that has left them:** the head writers, the schema rollback and the messages of the owner search.
With `storage.head`, `storage.history` and `storage.maintenance` they have 22,802, against 22,436 for `ownership` and `storage.history`, so the goal of fewer lines is missed.
The classes that were split grew, from 2,774 lines to 3,240, or from 2,367 to 2,631 without imports and blank lines. About 90 of those came from `Ownership` and `LookupProgress`.
The guess that plans and phases would shorten them was wrong: they name the decisions, and remove none. The largest file went from 965 to 789 lines.

## Where the next changes go

- **Transfer by record** is a plan beside `Transfer`, selected when the head still names the source and the offer has the record. It then starts as `startInherited` does, with a `TrailingClaim`.
  On the source it is the work of the phase `STOPPED`.
- **Deferred loading** replaces the result of `StateDraft.loadState`, which is the only way in which an activation gets a state, and adds a case to `StateResidency` beside "in memory" and "hibernating".
