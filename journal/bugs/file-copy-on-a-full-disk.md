# A copied directory on a full disk lost its later votes

**Found by** the random simulation, whose progress check failed for one seed.

**Symptom.** A node started on a file copy of its data directory while the disk was full, and later crashed. A recovery that
needed its vote waited for the whole grace period and then declared a loss, within the fault budget.

**Cause.** The list of log copies that came with the directory was written once. If that failed, the directory remained marked as a file copy,
and the next process also distrusted the log copies that had been opened since.

**Fix.** The journal stores the list before its first write, and retries it like any other failed write.

**Cost.** A node on a file copy acknowledges nothing from its own disk until that small file is written.

**Test.** `DiskDamageScenarioTest.copyOpenedAfterAFileCopyStartedOnAFullDiskVotes`.
