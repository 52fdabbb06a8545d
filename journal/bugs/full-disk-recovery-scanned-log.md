# After an outage had filled the disks, a recovery read its log 40 to 55 times

- **Found by** an independent test on real processes.
- **Symptom.** A dead node's objects returned after 107 s instead of 24, and 8.4 GB were read for a log of 200 MiB.
- **Cause.** Index files stopped at the same reserve of 512 MiB as the outage's writes, so a closed log fell back to one scan for each partition.
- **Fix.** A closed log may use three quarters of that reserve. Its copies have indexed their part while they grew.
- **Cost.** The scans remain if more than 384 MiB of a log lack an index on such a disk, as after the loss of the index files.
- **Test.** `BacklogScenarioTest.recoveryIndexesTheBacklogOnDisksThatItHasFilled`.
