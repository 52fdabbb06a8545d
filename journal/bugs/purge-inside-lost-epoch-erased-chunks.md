# A purge by a time inside a lost epoch erased later writes

- **Found by** an independent test of the salvage commands, by a model.
- **Symptom.** After a lost head and a read, `purge --before` a time between two writes deleted all chunks and committed a record. The head that was put back gave `corrupt_data`, and `restore-backup` refused.
- **Cause.** [An earlier fix](drain-after-purge-stores-purged-values.md) compared the time with the start of the lost epoch, which does not bound its writes.
- **Fix.** The time must follow the start of the current epoch, which follows every lost write.
- **Cost.** An earlier time [leaves the chunks](purge-by-earlier-time-erased-chunks.md), even if it follows all their writes. A purge by time that finds no write lists the loss reports once more.
- **Test.** `LostHeadErasureTest.keepsTheChunksAfterAPurgeByATimeInsideTheLostEpoch`.
