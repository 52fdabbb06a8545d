# An incomplete export dropped writes that the bucket held

- **Found by** an independent test of the backup commands, by a model.
- **Symptom.** After a crash of all nodes, `export --allow-incomplete` had 0 of 100 stored writes of a board that had once sent to a deleted one.
- **Cause.** Any cause that an object with an incomplete log lacked was assumed to be in the log's missing end.
- **Fix.** That end can only hold records of the owner's epoch. `MessageCheck` goes back only for a cause that is a later record, or can be one of that epoch. The export names each object that went back. `--at` has the same rule.
- **Cost.** For a target that was deleted or had a loss, the sender's stamp is compared with the time of the target's claim, which depends on two clocks.
- **Tests.** `IncompleteExportTest.keepsTheWritesAfterAMessageOfADeletedObjectThatWasOpenedAgain`.
