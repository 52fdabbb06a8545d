# Two nodes on copies of one disk

**Found by** reading, and on real processes by an independent test of the known issues, by a model.

**Symptom.** Two copies of a data directory that started together both wrote leases, and both could exit. A copy that started
beside a paused original voted for writes that it lacked, and one was lost without a record.

**Cause.** A starting node looked for a duplicate only in `members/`, where one that is also starting is not listed yet.

**Fix.** A process claims its disk with a CAS of `disks/DISK_ID` before it acts. The loser watches the winner's lease, and exits.
Each later incarnation reads the key, so that of a paused original and its copy exactly one continues. A file copy also watches a
predecessor that has its address. The lost write is fixed as [any rollback](unrecorded-loss-after-rollback.md).

**What cannot be fixed.** No observation tells a paused original from one that has lost power, whose disk must be usable
elsewhere. So the copy starts, and the original exits when it resumes. The same holds for a volume clone that advertises the
original's address, since a restart would otherwise wait 4.5 s each time.

**Cost.** One PUT and two GETs for each start, one GET for each further incarnation, and one key for each disk.

**Test.** `DuplicateDiskScenarioTest`.
