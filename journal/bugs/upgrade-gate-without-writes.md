# The upgrade gate opened in a write outage

**Found.** An independent test of the operator's tools, by a model. A waiting node raised `cluster.json` beside running
nodes of release 0.1.0, which then could not restart.

**Cause.** The gate took successful reads as proof that renewals were possible. Its scenario test had only an outage of
all requests.

**Fix.** The gate asks `LivenessProbe`, with the whole lease duration as the timeout, and lists the members again
afterwards.

**Cost.** After killed nodes, the wait is about a tenth longer. While a renewal is overdue, the node writes and deletes
keys under `probe/`.

**Test.** `UpgradeScenarioTest.newNodeKeepsWaitingWhileTheBucketRefusesRenewals`.
