# A purge by an earlier time erased the chunks of a lost head

- **Found by** an independent test of the salvage commands, by a model.
- **Symptom.** After a lost head, a read and a crash, `purge --before` a day before every write deleted the chunks. The head that was put back gave `corrupt_data`.
- **Cause.** Since [an earlier fix](purge-left-chunks-of-lost-head.md), every stored purge collected them.
- **Fix.** A purge through sequence 0 collects them only if a loss is reported and [its time follows the current claim](purge-inside-lost-epoch-erased-chunks.md).
- **Cost.** One listing for such a purge.
- **Fixed later.** An object with a lost head [stops until it is repaired](../decisions/damaged-objects.md), and `purge` and `collect` refuse it meanwhile.
- **Tests.** Now `LostHeadErasureTest.refusesAPurgeSoThatTheHeadCanBePutBack`, `keepsTheLaterWritesAfterAnImportAndAPurgeFromBeforeAllWrites` and `purgesTheChunksByTime*`.
