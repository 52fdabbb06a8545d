# A restore of a newer schema version stopped its object

- **Found by** an independent test on real processes.
- **Symptom.** After a rollback of a deploy, `restore` to a migrated position exited with 0, and no node could run the object.
- **Cause.** Only a schema rollback checked the restored version.
- **Fix.** Every restore is refused if no member runs that version.
- **Cost.** None.
- **Tests.** `SchemaRollbackTest.refusesAStateOfTheLaterVersionForARunningObject` and `movesARestoredLaterStateToANodeThatRunsItsVersion`.
