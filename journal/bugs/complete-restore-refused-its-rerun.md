# A restore that was killed after `cluster.json` refused its rerun

- **Found by** a reading of the backup commands, by a model.
- **Symptom.** The rerun failed with "is not empty", although the restore was complete.
- **Cause.** `restore.json` was ignored beside any `cluster.json`.
- **Fix.** It counts if both name the same cluster. Once nodes have run, the command writes nothing and exits with 1, saying that the restore is complete.
- **Cost.** One listing.
- **Tests.** `ResumedCreationTest.resumesARestoreThatHasWrittenTheClusterIdentityUnlessANodeHasRun`.
