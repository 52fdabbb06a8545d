# A resumed import repeated alarms

- **Found by** an independent test of the backup commands, by a model.
- **Symptom.** An import was interrupted among its wake-up entries. Its rerun created the 10 jobs again that had deleted themselves, and a counter reached 30 in place of 20.
- **Cause.** Nothing told a tombstone from before the import from one after it. A purged object counted as a conflict.
- **Fix.** `ResumeMarker` stores the time of the first run until a run succeeds. A created head's revision exceeds that time, and survives purges and deletions (`CreationMark`).
- **Cost.** A GET, a PUT and a DELETE for each run, and a third read of the file. An operator who deletes imported objects to start again must first let a run succeed; the command warns of each.
- **Open.** An edited file has another marker, so its import creates the deleted objects again. No fix was tried.
- **Tests.** `ResumedCreationTest.resumedImportKeepsTheErasureOfAnImportedObject`.
  `ChangedRerunTest.importOfAnEditedFileKeepsADeletion` is expected to fail.
