# An import over a lost head dropped late writes

- **Found by** an independent test of imports and recoveries, by a model.
- **Symptom.** A head was lost, and its log had a declared loss. After an `import`, the returning disks' write was neither applied nor salvaged.
- **Cause.** Only the head was evidence of a loss, so the import marked the lost epoch as deleted.
- **Fix.** If the bucket has a declared loss or an unreadable loss record, the import keeps the epochs after the last deletion open for salvage.
- **Cost.** An import reads the loss records, and after a declared loss takes up to two more GETs for each object. By reading, a late write that the export already has is not marked as applied.
- **Test.** `RecoveryAfterLossTest.keepsTheEpochOfALostHeadInAnImportAfterADeclaredLoss`.
