# In a restored cluster, `export --at` lost the message of a deleted sender

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** The export had neither the pending message nor its application, and exited with 0. On the original prefix it exited with 1.
- **Cause.** [The check of deleted senders](export-at-time-lost-message-of-deleted-sender.md) ignored deletions below the cluster's first epoch, which every restored tombstone is.
- **Fix.** It compares the deletion only with the epoch of the send.
- **Test.** `ReusedNameExportTest.exportOfAGivenTimeReportsASenderThatWasDeletedBeforeARestore`.
