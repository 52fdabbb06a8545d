# After a retention, forced salvage repeats an alarm's run

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** An alarm's run is lost and kept, the alarm fires again, and a retention removes the second run.
  `salvage --apply --force` then applies the first run too.
- **Cause.** `--force` makes `SalvageConflicts` skip the expired history, so `NewerChanges.isFiredAgain` misses the second run.
- **Attempt.** If history was skipped, an alarm that was no longer due counted as fired again. But the state looks the same if a request
  deleted or moved the overdue alarm before its second run. The only run was then skipped and listed as applied. That is lost data, so the change was undone.
- **Fix.** Such a run is neither applied nor marked. It stays `KEPT`, and the command names it and exits with 1. A run whose alarm was set by a write
  that the same command applies cannot have been repeated, and is applied.
- **Fixed later.** `salvage --position` [selects](../decisions/salvage-rules.md) such a run, and `--force` applies it.
- **Tests.** `OldSalvageTest`. `keepsTheLostRunOfAnAlarmWhoseDeletionHasExpired` fails with the attempt.
  `appliesTheLostRunOfAnAlarmWhoseDeletionHasExpiredByItsPosition` covers the later fix.
