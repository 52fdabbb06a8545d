# A purge with nothing to erase made `restore-backup` refuse

- **Found by** an independent test of the salvage commands, by a model.
- **Symptom.** After a lost head, `purge --before TIME` with a time before the first write committed a record, so the recovery asked for a deletion.
- **Cause.** Any salvaged write caused a request, even a later one.
- **Fix.** Only a salvaged write from before that time does. After a takeover or a declared loss the time is still stored, because a disk may return.
- **Cost.** None.
- **Test.** `DrainSalvageTest.writesNoRecordForAPurgeFromBeforeAllSalvagedWrites`.
