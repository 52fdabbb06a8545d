# A recovery beside a log that waited for its disks dropped its writes

- **Found by** an independent test of the salvage commands, by a model.
- **Symptom.** All nodes crashed, a head was lost, and a new node read the name. After `restore-backup` or `import` the disks returned, and the drain salvaged nothing.
- **Cause.** `LoggedWrites` took an incomplete log for a whole one, and the read had replaced the witness's owner. The recovery then explained the missing write.
- **Fix.** While any log is incomplete, both commands refuse a head without writes for which a node has reported a loss.
- **Cost.** Such a recovery waits for unrelated logs too. Beside an incomplete log, `import` reads each head once more.
- **Fixed later.** An object with a lost head [stops until it is repaired](../decisions/damaged-objects.md), so a read no longer replaces the witness's owner, and [that owner's log blocks a recovery](../decisions/creation-batches.md), also if it is damaged.
- **Test.** Now `RecoveryWithSalvageTest.refusesALostHeadWhoseOwnersLogIsIncomplete` and `refusesALostHeadWhoseWriteIsInADamagedLog`.
