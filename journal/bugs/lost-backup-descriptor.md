# A backup without `backup.json` could not be restored

- **Found by** a review by a model.
- **Symptom.** `restore-backup` exited with 1, although all objects were in the backup.
- **Cause.** Only that key named the published catalogs. A listing cannot tell them from those of a failed run.
- **Fix.** A run stores a copy after it has published and before it erases, and `restore-backup` falls back to the latest copy. `verify` still fails.
- **Cost.** One PUT, listing and DELETE for each run. A backup of an earlier release has no copy until its next run.
- **Test.** `BackupCommandsTest.restoresABackupWhoseDescriptorIsLost`.
