# Deleting a restored object made every backup fail

- **Found by** an independent test of the backup commands, by a model.
- **Symptom.** After the deletion of a restored or imported object that no node had opened, each backup reported lost data.
- **Cause.** Its tombstone had an epoch from before the cluster's first, as the replacement of a lost head has.
- **Fix.** `delete` raises the tombstone's epoch to the cluster's first, so the evidence outlives a reuse of the name. `backup` also accepts the existing tombstones.
- **Cost.** None.
- **Tests.** `ObjectRecoveryTest.backsUpTheDeletionOfARestoredObjectThatWasNeverOpened`.
