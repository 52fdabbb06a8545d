# A recovery selected a state with a pending deletion

- **Found by** an independent test of the backup commands, by a model.
- **Symptom.** `restore-backup` exited with 0, and the cluster erased the object again.
- **Cause.** It took the latest generation with writes, including the write that deletes.
- **Fix.** It skips a generation in which the object has deleted itself, and refuses one that is named.
- **Cost.** The state is built once more.
- **Tests.** `ObjectRecoveryTest.skipsAGenerationInWhichTheObjectHadDeletedItself`.
