# `export --at` dropped earlier writes

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** An object sent a message and got 100 writes. Its target was later deleted or recovered, and read. An export of the time after the writes had none of them, and exited with 0.
- **Cause.** The target's missing record was assumed to follow the cut.
- **Fix.** That of [the incomplete export](incomplete-export-drops-stored-writes.md).
- **Cost.** As there.
- **Tests.** `IncompleteExportTest.keepsTheWritesAfterAMessageOfADeletedObjectThatWasOpenedAgain`.
