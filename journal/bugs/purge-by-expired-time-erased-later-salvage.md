# A purge before an expired time erased later kept writes

- **Found by** reading, in an independent test of the operator's tools, by a model. A simulation reproduced it.
- **Symptom.** After a retention had cut the history, `purge --before` an earlier time erased kept writes from after that time.
- **Cause.** The purge's limit was the start of the history, and its erasure went through that start whatever the limit.
- **Fix.** The limit ends before the first salvaged write that is later than the time. Between the limit and the start, only applied
  salvage is erased.
- **What remains.** The limit is a position, and cannot exclude writes whose disk has not returned yet.
- **Cost.** Such a purge reads the object's salvage once more.
- **Test.** `PinRetentionTest.purgeBeforeAnExpiredTimeErasesOnlyEarlierKeptWrites`.
