# `status` offered a rollback after an import of format 5

- **Found by** an independent test on real processes.
- **Symptom.** After an import into an empty prefix and a first node with `--max-format 4`, `status` offered a rollback, after which the imported objects answered `corrupt_data`.
- **Cause.** The import assumed that the first node enables the latest format.
- **Fix.** The import creates `cluster.json`. A first node that finds the batch of an earlier import also enables format 5.
- **Cost.** A command that needs the format refuses a prefix that has lost `cluster.json`, or holds an unfinished restore.
- **Test.** `EnableFormatCommandTest.enablesTheFormatOfAnImportIntoAnEmptyPrefix`.
