# The report of a repaired loss delays a later recovery

- **Found by** an independent test of imports and recoveries, by a model.
- **Symptom.** A lost head was recovered, and the object was deleted later. Beside an unrelated incomplete log, `import` and `restore-backup` refused it, and said that it had lost its head.
- **Cause.** `LoggedWrites.checkHead` counts every report of a node for the name.
- **Fix.** Only the message is corrected: it says that a loss is reported.
- **Fixed later.** Imports and recoveries [no longer use loss reports as evidence](../decisions/creation-batches.md).
- **Test.** `RecoveryAfterLossTest.recoversADeletedObjectWithARepairedLossBesideAnUnrelatedLog` now passes.
