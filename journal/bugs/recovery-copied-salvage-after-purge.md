# `restore-backup` copied salvage that its object had purged

- **Found by** a reading of the backup commands, by a model, and reproduced with a purge that precedes the copy's write.
- **Symptom.** The purged values stayed under `losses/`, unlisted.
- **Cause.** After the copy, the command looked only for [a deletion](recovery-copied-salvage-after-deletion.md).
- **Fix.** It also erases what the purges in the head's state cover. A later purge finds the copy.
- **Cost.** One more read of the state of each object with salvage in the backup.
- **Test.** `RecoveryWithSalvageTest.leavesNoSalvageOfAnObjectThatPurgesDuringItsRecovery`.
