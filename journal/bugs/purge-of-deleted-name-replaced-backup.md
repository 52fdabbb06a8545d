# A purge of a deleted name replaced its copy in the backup

- **Found by** an independent test of the salvage commands, by a model.
- **Symptom.** After a deletion, a read, `purge --before now` and a backup, `restore-backup` recovered an empty object.
- **Cause.** Since [an earlier fix](drain-after-purge-stores-purged-values.md), every purge of the whole history wrote a record.
- **Fix.** That part is undone. An object without writes gets a record only after a takeover, a declared loss, salvage, or a loss report since its last deletion.
- **Cost.** A purge before the drain again misses the writes of a lost head whose witness has none.
- **Test.** `LostHeadErasureTest.writesNoRecordForAPurgeOfADeletedObject`.
