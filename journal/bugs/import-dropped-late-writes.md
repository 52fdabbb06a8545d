# An import dropped the writes of a returning disk

- **Found by** an independent test of imports over drained logs, by a model. No release had the bug.
- **Symptom.** An object's only write was in a log with a declared loss. `import` replaced the object, and the returning disks' write was neither applied nor listed.
- **Cause.** `import` took every drained log for complete, and marked the replaced epoch as deleted.
- **Fix.** It refuses a head whose log has a possible loss, and a released one whose claim lists such a log.
  The latter was found by reading. In a run with real nodes it did not occur, because an activation after a loss writes a record.
  `restore-backup` needs no such check: in one run, the returning write was `KEPT`.
- **Cost.** Such a name must be deleted before an import, even if the disks return without a write for it.
- **Test.** `RecoveryWithSalvageTest.refusesAnImportOverTheClaimOfALogWithAPossibleLoss`,
  `RecoveryAfterLossTest.refusesAnImportOverAReleasedHeadWithADeclaredLossUntilItIsDeleted`.
