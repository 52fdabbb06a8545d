# A recovery beside a log that waited for its disks dropped its writes

- **Found by** an independent test of the salvage commands, by a model.
- **Symptom.** All nodes crashed, a head was lost, and a new node read the name. After `restore-backup` or `import` the disks returned, and the drain salvaged nothing.
- **Cause.** `LoggedWrites` took an incomplete log for a whole one, and the read had replaced the witness's owner. The recovery then explained the missing write.
- **Fix.** While any log is incomplete, both commands refuse a head without writes for which a node has reported a loss.
- **Cost.** Such a recovery waits for unrelated logs too. Beside an incomplete log, `import` reads each head once more.
- **Open.** A deletion before the drain still erases those writes, and no backup has them yet.
  `DrainSalvageTest.keepsTheWritesOfALostHeadThatIsDeletedAndRecoveredBeforeTheDrain` is expected to fail.
  A log with a damaged segment is not checked. Counting it as incomplete would block unrelated recoveries for ever, because such a log may never be drained.
  A fix needs the former owner in the loss report, and was not tried. `refusesAReopenedObjectWhoseWriteIsInADamagedLog` is expected to fail.
- **Test.** `RecoveryWithSalvageTest.refusesAReopenedObjectWithALostHeadBesideAnIncompleteLog`.
