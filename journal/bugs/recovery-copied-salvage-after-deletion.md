# `restore-backup` copied salvage after its object had deleted itself

- **Found by** an independent test of the salvage commands, by a model.
- **Symptom.** A recovered object's due alarm deleted it while the command read the backup's salvage. The values then stayed under `losses/`.
- **Cause.** The command copied the salvage after the head, and did not read the head again.
- **Fix.** It reads the head after the copy, and erases the writes of deleted epochs.
- **Cost.** Reads of the head and the salvage for each object with salvage.
- **Test.** `RecoveryWithSalvageTest.leavesNoSalvageOfAnObjectThatIsDeletedDuringItsRecovery`.
