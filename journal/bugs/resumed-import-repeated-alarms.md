# A resumed import repeats alarms

- **Found by** an independent test of the backup commands, by a model.
- **Symptom.** An import was interrupted among its wake-up entries. Its rerun created the 10 jobs again that had deleted themselves, and a counter reached 30 in place of 20.
- **Cause.** Nothing tells a tombstone from before the import from one after it. A purged object counts as a conflict.
- **Attempt.** A key stored the time of the first run until a run succeeded, and a head with a higher revision counted as created by that command. It [caused worse bugs](resume-marker-skipped-objects.md), and was undone.
- **Fixed later.** A head names its [batch](../decisions/creation-batches.md), so a rerun recognizes its own objects after they have run or were deleted.
- **Tests.** `ResumedCreationTest.resumedImportKeepsTheDeletionOfAnImportedObject` and `resumedImportAccepts*` now pass.
