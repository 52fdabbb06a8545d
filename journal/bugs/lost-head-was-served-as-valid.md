# A lost or rolled-back head was served as valid

- **Found by** a review of the promises, by a model, and then shown on real processes.
- **Symptom.** A small released object continued empty or outdated, `losses` was empty, and `verify` passed. After a rollback
  of the prefix to before its start, a node confirmed writes for 29 s or more.
- **Cause.** The head was the only record of such an object. The node read only `cluster.json`, which a rollback keeps.
- **Fix.** A claim and `verify` compare the head with its witness, and the new epoch exceeds the witness's. The wake-up entry
  of a lost head is kept. A node reads its member key too, which only the drain of its revoked lease deletes.
- **What cannot be fixed.** Writes are confirmed until the next of those reads, for up to 3 s, because a confirmation does
  not involve the bucket. They are on two disks. A confirmation that waited for the bucket would stop in every outage.
- **Cost.** One more GET for each node every 3 s, and two for each object in `verify`.
- **Test.** `HeadWitnessTest`, `LostBucketTest.pausesAfterARollbackToBeforeItsStart`, and
  `confirmsWritesOnlyUntilItDetectsTheDeletedPrefix`.
