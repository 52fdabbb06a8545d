# Four cases of recoveries and repairs

An independent test of the last fixes to the commands found the first three on real processes. The fourth was a lead from reading the code, which a killed process confirmed. None lost current state.

| Trigger | Result | Cause | Fix |
|---|---|---|---|
| `restore-backup --replace` of 321 objects with uploads of 1 s, one of them with an alarm every 10 s | Exit code 1, and the others were unavailable until a second run | Wake-ups were paused once, and a pause expires after 5 minutes. | `WakeUpPauser` replaces each key once a minute. |
| `repair --accept-loss` after one lost old chunk, with pins before it | The pinned states answered 404, without a warning. | Only a pin with a full snapshot at its position was kept. | An intact head rebuilds each readable pinned state. A warning names the other pins, which only the object can remove. |
| A recovery from another cluster's backup exits with 1. The object then has 140 activations and a purge, and the command runs again after a new generation. | Exit code 0 named the new generation, which was not installed. | An expired history counted as a match. | The head's loss entry of the installed epoch has the installed position, and does not expire. |
| `restore-backup --replace` is killed after it has written the head. | `losses` listed nothing, also after the resumed run. | The report follows the head, so that a failed run leaves none, and a resumed run skipped both. | A resumed run stores the report if the object has salvage or the run has `--accept-loss`, unless one has that position. |

**Cost.** One PUT and one DELETE a minute for each named object of a replacement. One snapshot for each pin before a gap.

**What remains.** Without an intact head, a repair keeps a pin before a gap only if it has a snapshot. Its refusal says so.
A resumed run cannot tell that the name was vacant, so it may report a loss that the first run would not have.
It does not know the lost epoch either, so its report has the create-only key of epoch 0, and an object's second such report is not stored. An independent test found that, and no fix was tried.
`storesTheLossReportOfASecondResumedReplacement` is expected to fail.

**Tests.** `ReplacementTest.pausesTheAlarmsForLongerThanTheTimeoutOfOnePause`, and in `ReplacedHistoryTest`: `keepsTheReadablePinnedStatesBeforeAGapAndNamesTheOtherPins`,
`comparesTheSourceOfAResumedRunWithAnExpiredHistory` and `storesOneLossReportInAResumedReplacement`.
