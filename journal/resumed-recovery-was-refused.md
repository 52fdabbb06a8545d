# A recovery could not be resumed once an object had run

- **Found by** an independent test of the backup commands, by a model.
- **Symptom.** `restore-backup A B` was interrupted between its wake-up entries. The rerun refused the object that had started, so the alarm of the other never fired.
- **Cause.** The command recognized its own head only without an owner and without later writes.
- **Fix.** It uses the [marker of an import](resumed-import-repeated-alarms.md).
- **Cost.** A GET, a PUT and a DELETE for each run.
- **Open.** A rerun with other objects or another `--generation` has another marker, and creates the deleted objects again. No fix was tried.
- **Tests.** `ResumedCreationTest.resumedRecoveryStartsTheOthersAfterOneObjectHasRun`.
  `ChangedRerunTest.recoveryFromAnotherGenerationKeepsADeletion` is expected to fail.
