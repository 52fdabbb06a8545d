# The chunks of an interrupted recovery were never erased

- **Found by** an independent test of the backup commands, by a model.
- **Symptom.** They survived `delete` and `collect`, which both exited with 0.
- **Cause.** A blob is garbage only once the head's revision has passed its own, and a tombstone's revision never rose.
- **Fix.** `delete` and `collect` raise the revision of a tombstone above its blobs. `delete --force` also writes a tombstone for blobs without a head.
- **Cost.** A recovery that `collect` overtakes exits with 1, and has to be run again.
- **Tests.** `ObjectRecoveryTest.collectsTheUploadsOfAnInterruptedRecovery` and `ForcedDeletionTest`.
