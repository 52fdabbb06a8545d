# A prefix made in a store's console was not empty

- **Found by** an independent test of stores and networks, by a model.
- **Symptom.** `backup` and `restore-backup` refused such a prefix.
- **Cause.** The console stores an empty key that ends with a slash.
- **Fix.** Such keys do not count as content.
- **Cost.** None.
- **Tests.** `BackupCommandsTest.takesAPrefixWithOnlyADirectoryMarkerForEmpty`.
