# The history showed the keys of a refused copy

**Found** by an independent test of the object API, by a model. After the continuation of `copyFrom` threw, `readWrites` returned the source's keys and values.

**Cause.** A copy of over 1 MiB is logged in pieces before its continuation runs, and `readWrites` and `Salvage.getWrites` ignored the copy's markers.

**Fix.** `VisibleRecords` removes the changes of the pieces and of the rollback. A committed copy is [listed with its last record](purge-inside-copy-breaks-replay.md). The records stay in the bucket, where an operator can read them, until a purge or the retention removes them.

**Test.** `CopyHistoryTest`.
