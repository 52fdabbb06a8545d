# `collect --retention` erased recent writes that wrong clocks had stamped as old

- **Found by** an independent audit, by reading, and then shown on real processes.
- **Symptom.** Three nodes whose clocks were two hours behind outvoted the store. `collect --retention 1h` then erased versions that were seconds old.
- **Cause.** The command had only the stamps, and nothing in the bucket showed that they were wrong.
- **Fix.** A node whose stamps are over a minute behind the store's clock stores `clocks/HOUR-LAG`. The command adds that lag to the stamps of that hour, so it keeps a write until it is old by both clocks.
- **Rejected: the store's modification times,** which a node's retention uses. A head is rewritten by each claim and a chunk by each cut, so their times bound the age of no record usefully: a small object that is opened every day would never be cut.
  With correct clocks, that breaks the promise of an exact cut.
- **Cost.** One LIST for each object that is cut, and one key for each hour of a disagreement. If it was the store's clock that was ahead, history is kept longer by that error, until the key that the command names is deleted.
- **After a restore** the keys were missing, which an independent test found. A backup now copies them to its own `clocks/`, where 0.3.0 ignores them, and a restore or recovery copies them back. As loss keys, 0.3.0 would have called them damaged.
- **What remains.** Nodes of 0.3.0 store no such key, and an export has none, but an import stamps its records anew. A single node that follows a store which is behind has no disagreement to record.
- **Tests.** `RetentionClockTest`, `ClockSurveyTest.recordsTheLagOfStampsThatOutvoteTheStore`. The earlier expected failure had the bucket of a correct cluster whose writes are old, which other tests require to be cut.
