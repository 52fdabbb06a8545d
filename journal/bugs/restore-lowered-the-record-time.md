# A restore lowered an object's record time

- **Found by** an independent test on real processes.
- **Symptom.** With the owner's clock behind the last record, a restore and the writes after it were stamped before their predecessors.
- **Cause.** Restores, salvage edits and the last record of a purge took the wall clock, unlike a handler's transaction.
- **Fix.** They use `Deduplication.selectRecordMillis` too.
- **Cost.** None.
- **Test.** `SchemaRollbackTest.stampsNoRestoreBeforeTheLastWrite`.
