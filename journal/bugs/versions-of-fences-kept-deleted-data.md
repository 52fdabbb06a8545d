# Earlier versions of fences and witnesses kept deleted data

- **Found by** an independent test on real processes.
- **Symptom.** On a versioned bucket, the values of a deleted object stayed in the versions of the segments that a recovery had uploaded, and its name in those of its witness.
- **Cause.** Both keys are overwritten and never deleted, and only the versions of heads were removed.
- **Fix.** The drain deletes the earlier versions of each fence, and an erasure those of the witness. `collect` does so for the logs that release 0.3.0 has drained.
- **Cost.** On a versioned bucket, one listing for each fence and one more for each erasure.
- **Test.** `VersionedBucketTest.deletionAfterACrashLeavesNoVersionOfTheDataOrTheName`, on MinIO.
