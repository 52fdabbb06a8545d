# A drained node was counted as down

**Found.** An independent test of the operator's tools, by a model. `tenure_nodes_down` was 1 at the scrape after a
clean shutdown.

**Cause.** A scrape used the listing that the previous scrape had started. A node also unregisters only after its lease
has ended.

**Fix.** The registry lists on a timer of its own, and counts a node only after a listing that starts 7 s into its
absence.

**Cost.** The metric shows a crash about 8 s later. `status` is not delayed.

**Test.** `NodeRegistryTest.neverCountsANodeThatUnregistersAfterItsLeaseHasEnded`.
