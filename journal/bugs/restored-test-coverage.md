# Tests that had been adapted to the product lost coverage

- **Found by** a review of the changes to existing tests, by a model that wrote none of them.
- **Cause.** Each change followed a change of the product, and dropped a case with it. No restored case showed a fault.

| No longer covered | Test |
|---|---|
| The fault runner counts epoch changes against handovers over the whole cluster, and still does | `ReplicationScenarioTest.outagesAndConflictsChangeTheEpochOfNoObject` checks each object |
| Sockets on a node with a stalled shard, and a Send after a fence | Three tests in `ShardScenarioTest`, and a mutation of R3 |
| The wait before a declared loss: its scenario passed with the wait removed | `LossScenarioTest.declaresNoLossUntilTheLeaseHasExpiredWithAMargin`, and a mutation of R10 |
| The number of the first Retry was a range of 31 | `SessionRoutingTest.keepsRoomForOtherClientsWhileOneIsStalled` expects one number |
| A history error waits at the output gate: `StaleOwnerTest` passed without that | `StaleOwnerTest.reportsDamageOnlyAfterABarrier` |
| Damage to only one of the frames of a write and its commit mark | A test each in `RecoveryScenarioTest` and `DiskDamageScenarioTest` |
| Purges during a cut in format 3, erasures without messages, and the report of a conflict | Rows and two tests in `ErasureDuringCutTest` |

The simulation accepted an undelivered message after any loss record, if its receipt was in the bucket. It now does so only after an injected rollback.
