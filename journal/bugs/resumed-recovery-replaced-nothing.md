# A resumed recovery reported a state that it had not installed

- **Found by** an independent test on real processes.
- **Symptom.** After any earlier run with the same names that had not exited with 0, `restore-backup --replace` printed "recovered", exited with 0 and changed nothing. With another backup as its source, it also erased the salvaged writes that this backup had.
- **Cause.** The batch stayed open for good, also if only a name was in no generation. A run reported its own selection for each name that the batch had marked.
- **Fix.** With `--replace`, a name in no generation no longer keeps the batch open. A marked object is compared with the selection. If it lacks those writes, or with `--replace` has run since, the run finishes the batch and exits with 1, and the next one replaces it.
- **Rejected.** The generation in the batch's id: a run after a later backup would leave the old batch open, with alarms that never start. Replacing at once: a rerun right after an interruption would undo the clients' new writes unasked.
- **Wrong guess.** The first version finished such a batch without `--replace` too. The rerun then refused the objects that had run, which `ResumedCreationTest` showed.
- **A second test** found that an object which was deleted since was not compared, so `--replace` still exited with 0. It now counts as one that has run.
- **Tests.** `ReplacedHistoryTest`: `reportsAnObjectThatWasDeletedSinceAnInterruptedRunAndThenReplacesIt`, `replacesAnObjectAfterARunThatLackedAnotherName`, `reportsAnObjectThatHasChangedSinceAnInterruptedRunAndThenReplacesIt` and `keepsTheSalvageOfAGenerationThatAResumedRunHasNotInstalled`.
