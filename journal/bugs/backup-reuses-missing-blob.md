# A generation referred to a blob that the backup had lost

- **Found by** an independent test of the backup commands, by a model.
- **Symptom.** `backup` exited with 0, and its generation could not be restored.
- **Cause.** Versions and blobs of the previous generation were reused without a look at the backup's bucket.
- **Fix.** Before it publishes, a run reads every version of its catalog and lists the blobs that each names, for unchanged objects too.
- **Cost.** One GET for each object, and one listing for each object with blobs, in the backup's bucket.
- **Tests.** `BackupCommandsTest.publishesNoGenerationThatSharesAMissingBlob`.
