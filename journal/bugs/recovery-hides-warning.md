# A recovery omitted an incomplete generation's warning

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** `restore-backup TYPE/NAME`, `verify TYPE/NAME` and `export` read such a generation without a word.
- **Cause.** Only the commands for a whole generation printed it.
- **Fix.** Every command that reads a generation prints its warnings.
- **Cost.** None.
- **Tests.** `ObjectRecoveryTest.printsTheWarningOfAnIncompleteGenerationForOneObject`.
