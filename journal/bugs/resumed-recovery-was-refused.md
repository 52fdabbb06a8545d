# A recovery could not be resumed once an object had run

- **Found by** an independent test of the backup commands, by a model.
- **Symptom.** `restore-backup A B` was interrupted between its wake-up entries. The rerun refused the object that had started, so the alarm of the other never fired.
- **Cause.** The command recognizes its own head only without an owner and without later writes, and one refusal ended the run.
- **Fix.** Despite a refusal, it starts the objects that are already recovered, unless their outbox leads to one that is not.
- **Cost.** None.
- **Fixed later.** A head names its [batch](../decisions/creation-batches.md), so the rerun accepts an object that has run, and keeps its deletion.
- **Tests.** `ResumedCreationTest.resumedRecoveryStarts*`. `resumedRecoveryAcceptsAnObjectThatHasRun` and `resumedRecoveryKeepsTheDeletionOfARecoveredObject` now pass.
