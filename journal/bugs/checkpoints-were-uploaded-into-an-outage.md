# Checkpoints were uploaded into an outage, and then competed with its backlog

- **Found by** a run on 60 nodes.
- **Symptom.** A 60 s outage drew 11 GB of checkpoints, all refused. 45,000 more followed in the 55 s after it, beside the log's backlog.
- **Cause.** Each client retried on its own. At the outage's end, a renewal could also overtake the stalled segment, which made every object checkpoint.
- **Fix.** Requests wait in [the limiter](../decisions/bucket-limiter.md) during an outage. Routine checkpoints start once the backlog is in segments. A segment counts as overtaken only if the lease has not failed lately.
- **Cost.** The log stays longer for as long as its backlog ships.
- **Test.** `OverloadScenarioTest.uploadsNoCheckpointsWhileTheLeaseCannotBeRenewed`, `OutageEndScenarioTest`.
