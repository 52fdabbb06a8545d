# `export --at` dropped a pending message

- **Found by** an independent test of the fixes for exports, by a model. No release had the bug.
- **Symptom.** A message was pending at the selected time. Its target later applied it and deleted itself. The export lacked the message, and exited with 0.
- **Cause.** An export omits the outbox entries that a deleted target has applied, and took those from the current tombstone, which has no stamps.
- **Fix.** With `--at` the entry stays. Since the target may have applied it before that time, the command names the sender and exits with 1 without `--allow-incomplete`.
- **Test.** `ReusedNameExportTest.exportOfAGivenTimeKeepsAndReportsAMessageThatADeletedTargetHasApplied`.
