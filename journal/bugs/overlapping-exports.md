# An export published another export's unfinished file

- **Found by** an independent test of the backup commands, by a model.
- **Symptom.** Two exports had one `--output`. The first exited with 0, and its file was empty.
- **Cause.** The second replaced `FILE.partial`, which the first then renamed.
- **Fix.** An export locks its partial file, replaces only an unlocked one, and compares the file's identity before the rename.
- **Cost.** The second export exits with 1. The file system must support locks.
- **Tests.** `CommandOutputTest.replacesThePartialFileOfAnotherExportOnlyAfterThatHasEnded`.
