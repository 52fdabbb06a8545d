# Restores held memory through an outage of writes

- **Found by** the [long outages of the random simulation](../decisions/outage-simulation.md).
- **Symptom.** After some `restore` commands in an outage of writes, a node refused another object's writes with `overloaded` until the outage ended.
- **Cause.** A restore read the earlier state, and then waited for a write of the head. It kept that state for the whole outage, also after its command had timed out.
- **Fix.** While the bucket is failing, a restore waits for the write before it reads. That wait, and a salvage's, now ends at the command's deadline.
- **Cost.** One more write of the head, for a restore that starts in an outage.
- **Outages of reads.** An independent test showed that a restore that was reading when an outage or a 403 began kept 70 MiB until its end. A read of an earlier state now releases its memory
  after 16 failed tries of a blob, and starts again when that blob can be read. It then waits for memory again, and may be refused. A read of records does the same, and a restore that has timed out does not start again.
- **Tries are no measure of time.** In one of four runs on real processes, a read of records still held 18 MB after 10 s: once the limiter has detected an outage, it sends at most one read a second for the whole node.
  Giving up after two failures in an outage did not help in the simulation either. A timer now ends a read that has no attempt in flight during an outage.
- **That timer fired too early.** An independent test alternated 3 s of service with 3 s of 503, and a read of 40 MB never finished: each outage discarded its progress. The timer now ends a read
  only once the outage has lasted 10 s, so the read keeps its memory that long.
- **A bucket that hangs.** An independent test saw the reservation end about 15 s before the 74 MB that it stood for. The first read to fail ended the build, and the callbacks of the others
  still reached its partial state. A failed build now drops that state, once no task uses it. Cancelling the other reads would not reach the attempts in flight, and waiting for them would delay the report of damage.
- **Tests.** `RestoreAvailabilityTest` and `FailedBuildTest`.
