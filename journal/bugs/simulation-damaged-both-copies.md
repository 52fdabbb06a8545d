# The simulation damaged both copies of a write

**Found by** the random simulation, as a violation of P4 in one seed.

**Symptom.** A write was lost after the rollback of a volume. A client's position caused a report, but no loss record named its log.

**Cause.** The write was on two disks. One was rolled back and closed the log, and the other was damaged before it returned.
That exceeds the fault budget, but the fault injector counted no damage against a closed log.

**Fix.** The injector does not damage a disk that has yet to salvage an observed write after a rollback. The check is unchanged.

**Test.** `DiskDamageScenarioTest.returningDiskDeclaresAndSalvagesItsLastWriteAfterARollback` checks the injector's condition.
