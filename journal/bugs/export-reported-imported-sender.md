# `export --at` reported an imported sender as deleted

- **Found by** an independent test of the backup commands, by a model.
- **Symptom.** With a time within 10 s after an import, and an imported message that was applied later, the export exited with 1.
- **Cause.** An import counts the message's epoch as deleted. Only the sender's state shows that the message is pending, and none was kept, because an import's records are no events.
- **Fix.** `MessageCheck` reads the selected state if it has none.
- **Cost.** One more read of each such sender.
- **Fixed later.** Since cuts have [holds](../decisions/cut-holds.md), an export at a time before the import omits the sender and exits with 0.
- **Tests.** `ResumedCreationTest.exportsAnImportedSenderAtTheTimeOfItsImport`.
  `ExportBeforeImportTest.omitsASenderWhoseMessageWasAppliedLater` now passes.
