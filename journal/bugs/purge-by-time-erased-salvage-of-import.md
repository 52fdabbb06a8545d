# A purge by an earlier time erased an imported object's salvage

- **Found by** an independent test of the salvage commands, by a model.
- **Symptom.** `purge --before` a week before every write erased the `KEPT` writes.
- **Cause.** An import's start mark has time 0, so no time counted as expired, and the limit covered all earlier epochs.
- **Fix.** The limit always stays below the first salvaged write after the time.
- **Cost.** None.
- **Test.** `DrainSalvageTest.keepsTheSalvageOfAnImportedObjectAfterAPurgeFromBeforeAllWrites`.
