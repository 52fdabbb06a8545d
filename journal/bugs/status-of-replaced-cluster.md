# status released the disks of a lost bucket

**Found.** An independent test of the operator's tools, by a model. After the prefix was deleted and a new node had
created another cluster there, `status` through a paused node called the only disks with the data safe to discard.

**Cause.** The report checked only that `cluster.json` existed.

**Fix.** The report is incomplete if that key names another cluster, if any node reports a lost bucket, or if a member's
lease is missing. A report from the new cluster alone cannot name the old disks, because nothing in it refers to them.
It used to call every other disk safe to discard. It now says so only of its own cluster's, and how to recognize the others.

**Cost.** None.

**Test.** `StatusReportTest.releasesNoDiskIfANodeHasLostItsBucket`, `LivenessCommandsTest.statusKeepsTheDiskOfAReplacedCluster`.
The second used to accept a phrase that every complete report has. It now compares all sentences on discarding disks.
