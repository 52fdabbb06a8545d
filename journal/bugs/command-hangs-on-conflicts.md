# A command ran without end under lasting conflicts

- **Found by** an independent test of the backup commands, by a model.
- **Symptom.** When every conditional write got 409, `backup` neither exited nor printed anything.
- **Cause.** A rejected write of an unchanged key is repeated, and did not count as a failure.
- **Fix.** A command gives up after 30 s in which such attempts settle nothing.
- **Cost.** None.
- **Tests.** `LastingConflictTest`, a long test.
