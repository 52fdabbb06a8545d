# An object that purged twice a second failed every backup

- **Found by** an independent test of the backup commands, by a model.
- **Symptom.** `backup` reported missing blobs in a healthy cluster, if the backup's store was 150 ms away.
- **Cause.** Requests to the backup lay between the read of a head and that of its blobs, which the next purge had deleted by then. All five attempts failed.
- **Fix.** The blobs of an object that is erased during the run are read into memory right after its head. There are 20 attempts.
- **Cost.** Up to an eighth of the heap. A larger history is read as before.
- **Tests.** `ErasureDuringCutTest.readsAnObjectThatIsPurgedDuringEveryVisit`.
