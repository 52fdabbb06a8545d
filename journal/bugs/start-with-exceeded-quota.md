# A node did not start on a disk that was full by quota

**Found.** An independent test of store and machine faults, by a model. The node exited on EDQUOT, so its journal stayed
unread.

**Cause.** The start-up check had its own test for a full disk, which knew only ENOSPC.

**Fix.** It uses that of the journal's disk.

**Cost.** None.

**Test.** `DiskProbeTest`.
