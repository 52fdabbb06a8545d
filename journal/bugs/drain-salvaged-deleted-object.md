# A drain salvaged a deleted object with its successor

- **Found by** an independent test of the drain's salvage, by a model. No release had the bug.
- **Symptom.** An object deleted itself, and its name was imported at a higher sequence. After a lost head and a crash, `salvage --apply` applied the old
  deletion to the new object.
- **Cause.** The drain took every epoch with a lower sequence for a part of the same history.
- **Fix.** It keeps an earlier epoch only if the next one continues its sequence exactly, or [the witness excludes a deletion](drain-drops-writes-before-restore.md).
- **Cost.** Without a witness, this log's epochs from before a write on another node are not salvaged.
- **Test.** `DrainSalvageTest.keepsNothingFromBeforeADeletionAndAnImportAtAHigherSequence`.
