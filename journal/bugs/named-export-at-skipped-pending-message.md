# `export --at` of named objects lost a pending message

- **Found by** an independent test of the operator's tools, by a model. No release had the bug.
- **Symptom.** A message was pending at the selected time. Its target later applied it, was deleted and was written again.
  The export of both exited with 0, and after the import the target skipped the message.
- **Cause.** A named object gets a line even without writes at that time. The line had the applied work of the current head, which the later deletion had left.
- **Fix.** With `--at`, such a line has no applied work, and the sender is reported, as in the export of all objects.
- **Cost.** If the deletion preceded the time, the line also lacks its idempotency keys, like the export of any deleted name.
- **Test.** `ReusedNameExportTest.exportOfAGivenTimeGivesANamedTargetNoReceiptOfALaterDeletion`.
