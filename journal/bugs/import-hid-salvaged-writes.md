# An import hid the salvaged writes of a lost head

- **Found by** an independent test of the history commands, by a model.
- **Symptom.** After an import had replaced a lost head, `salvage` no longer listed that head's writes.
- **Cause.** An import marked every earlier epoch as deleted. The writes of such an epoch are hidden, and the next purge erases them.
- **Fix.** The epochs from the first salvaged write on get a loss entry instead, as in a recovery from a backup. The writes that the
  export has in its last epoch are marked as applied, so that `salvage --apply` does not repeat them.
- **Cost.** An import lists `losses/` and reads each salvage segment once. An export does not say which writes of earlier epochs it
  has, so those are listed as `KEPT`, and the operator decides.
- **Tests.** `BucketCommandsTest.listsSalvagedWritesOfALostHeadThatAnImportHasReplaced`,
  `RecoveryWithSalvageTest.importKeepsASalvagedWriteUnlessTheExportHasIt`.
