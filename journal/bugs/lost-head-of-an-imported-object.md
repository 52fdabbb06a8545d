# The lost head of an imported object went unnoticed

- **Found by** an independent test of the history commands, by a model.
- **Symptom.** `verify` passed, the object was served empty without a record, and `collect` deleted its chunk.
- **Cause.** An import's blobs precede its head, so they looked like those of an interrupted import.
- **Fix.** An import writes the object's witness after its head.
- **Cost.** One more PUT for each imported object.
- **Test.** `StaleHeadTest`.
