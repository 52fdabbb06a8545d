# A recovery reported success for a damaged object

- **Found by** an independent test of the backup commands, by a model.
- **Symptom.** In a restored cluster, `restore-backup` printed "recovered", and the object still answered `corrupt_data`.
- **Cause.** A head that a restore had written looked like that of a finished recovery.
- **Fix.** Such a history is replayed. If it is damaged, the command exits with 1 and advises `delete --force`.
- **Cost.** A repeated recovery reads the history.
- **Tests.** `ObjectRecoveryTest.refusesARestoredObjectThatIsDamaged`.
