# Slow recoveries and drains were repeated, and lost their heirs

- **Found by** runs on 60 machines, and a review of the design.
- **Symptom.** After a restart of all nodes or the loss of a zone, several nodes read the same log from the bucket, and most objects were claimed before they ran.
- **Cause.** Standbys started after a fixed delay. One timeout excluded a tail server. Offers to heirs had 100 ms, and a standby that adopted a final segment made none.
  An inheritance counted a lookup only after its head was read, so a busy bucket looked idle.
- **Fix and cost.** See [the decision](../decisions/one-worker-for-each-log.md).
- **Tests.** `SuccessionScenarioTest`, `TailServerScenarioTest`, `RecoveryMemoryScenarioTest`, `InheritanceTest`.
