# A drain after a purge stores the purged values

- **Found by** an independent test of the salvage commands, by a model.
- **Symptom.** A head and its owner are lost, and the object is written and purged before that log is drained. The purged value stays under `losses/`.
- **Cause.** The drain checks the head for a deletion after it has salvaged, but the limit of a purge is in the state, which it does not load.
  A purge that found no write stored no limit at all.
- **Fix.** After salvaging, the drain loads the state of a head with later writes if the memory is free, and erases what its purges cover. A later purge finds the salvage itself.
  A purge that finds no write stores its limit if a node has reported a loss since the last deletion, and its time follows the current claim.
- **Cost.** Such a purge writes a record to an object without writes, so `restore-backup` and `import` then need its deletion.
- **Fixed later.** An object with a lost head [stops until it is repaired](../decisions/damaged-objects.md), and a purge stores its [erasure limit](../decisions/erasure-limit.md) in the head and the witness.
  Three attempts were undone: [a limit for every whole purge](purge-of-deleted-name-replaced-backup.md), [one for a time inside the lost epoch](purge-inside-lost-epoch-erased-chunks.md), and [a wait for the memory](drain-waited-for-memory.md).
- **Tests.** Now `DrainSalvageTest.refusesAPurgeBeforeTheDrain` and `keepsTheWritesOfAContinuedObjectUnlessItHasPurgedThem`.
