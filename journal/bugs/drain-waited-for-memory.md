# A drain that waited for memory stalled other objects

- **Found by** an independent test of the salvage commands, by a model.
- **Symptom.** After a rolled-back head and a crash, the log of a busy object of 85 MB was not drained with a heap of 256 MiB. Large writes of other objects waited for 10 s of every 12.
- **Cause.** The drain [loads the state](drain-after-purge-stores-purged-values.md) for its purge limits. A second copy did not fit, and each repeated wait blocked later reservations.
- **Fix.** The drain loads the state only if the memory is free, and does not repeat a refused load.
- **Fixed later.** The [erasure limit](../decisions/erasure-limit.md) is in the head, so a drain needs no state.
- **Tests.** Now `DrainSalvageTest.keepsTheWritesOfAContinuedObjectUnlessItHasPurgedThem`.
