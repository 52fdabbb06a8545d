# A purge by an earlier time erased the chunks of a lost head

- **Found by** an independent test of the salvage commands, by a model.
- **Symptom.** After a lost head, a read and a crash, `purge --before` a day before every write deleted the chunks. The head that was put back gave `corrupt_data`.
- **Cause.** Since [an earlier fix](purge-left-chunks-of-lost-head.md), every stored purge collected them.
- **Fix.** A purge through sequence 0 collects them only if a loss is reported and [its time follows the current claim](purge-inside-lost-epoch-erased-chunks.md).
- **Cost.** One listing for such a purge.
- **Open.** `collect` takes those chunks for orphans once the name is opened, and so does any purge after an import. A time before that claim erases none of them. No fix was tried; each needs the chunks' own times.
- **Tests.** `LostHeadErasureTest.keepsTheChunksAfterAPurgeFromBeforeAllWrites` and `purgesTheChunksByATimeAfterTheNextClaim`. `keepsTheChunksAfterACollection`, `keepsTheChunksAfterAnImportAndAPurgeFromBeforeAllWrites`, `purgesTheChunksByTime` and `purgesTheChunksByATimeBeforeTheLastEpoch` are expected to fail.
