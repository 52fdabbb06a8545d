# An unrecorded loss after a short rollback

**Found by** the random simulation, and on real processes by an independent test of the known issues, by a model.

**Symptom.** A write was confirmed on two disks, and both nodes crashed. One returned on a copy of its directory from just before
the write, and closed the log together with the third. When the intact disk returned, it dropped the write without a loss record.

**Cause.** The rolled-back disk voted as complete. The intact disk salvages only entries under a commit mark, and that mark reached
the disk up to 200 ms after the confirmation.

**Fix.** A write is now confirmed when it is in the bucket, on all three disks, or on two with its commit mark. One rollback
can then hide it only from a recovery that lacks a disk with the mark, and that disk records the loss and salvages the write. To
salvage every entry beyond a closed end instead would declare a loss after most crashes under load.

A file that holds its own creation time reveals a directory that was copied file by file. Its copies vote only if all disks
answer, so that recovery waits and nothing is lost.

**What cannot be fixed.** After the rollback of a whole volume, the bucket and the two present disks equal, byte for byte, those of a run in which the
write never left its owner. That run must resume with two disks and no loss record. So until the third disk returns or a client
presents its position, reads lack the write. Only a confirmation by all three disks avoids that, and then one crash in a bucket outage
would stop all writes of three logs.

**Cost.** A confirmation waits up to 2 ms for the third disk, and without it for one more round trip and sync; with two nodes always.
A log with one file-copied directory and one lost disk waits for the recovery grace, and declares a possible loss. A follower of the
previous release reports no marks, and confirms as before.

**Tests.** `DiskDamageScenarioTest`, with an expected failure for the volume; `OriginMarkerTest`; `tools/model/rollback.pml`. The
random simulation now injects both kinds of short rollback, and requires the loss record and the salvage.

**Later.** No test of this entry is an expected failure any more.
