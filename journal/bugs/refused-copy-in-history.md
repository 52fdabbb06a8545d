# The history showed the keys of a refused copy

**Found** by an independent test of the object API, by a model. After the continuation of `copyFrom` threw, `readWrites` returned the source's keys and values.

**Cause.** A copy of over 1 MiB is logged in pieces before its continuation runs, and `readWrites` and `Salvage.getWrites` ignored the copy's markers.

**Fix.** `VisibleRecords` removes the changes of the pieces and of the rollback. When a page ends inside a copy, it reads on to learn how the copy ended, and remembers that. The records stay in the bucket, where an operator can read them, until a purge or the retention removes them.

**Cost.** A page that ends inside a copy reads the rest of that copy, once for each activation.

**Test.** `CopyHistoryTest`.
