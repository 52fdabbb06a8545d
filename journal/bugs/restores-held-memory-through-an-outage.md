# Restores held memory through an outage of writes

- **Found by** the [long outages of the random simulation](../decisions/outage-simulation.md).
- **Symptom.** After some `restore` commands in an outage of writes, a node refused another object's writes with `overloaded` until the outage ended.
- **Cause.** A restore read the earlier state, and then waited for a write of the head. It kept that state for the whole outage, also after its command had timed out.
- **Fix.** While the bucket is failing, a restore waits for the write before it reads. That wait, and a salvage's, now ends at the command's deadline.
- **Cost.** One more write of the head, for a restore that starts in an outage.
- **Outages of reads.** An independent test showed that a restore that was reading when an outage or a 403 began kept 70 MiB until its end. A read of an earlier state now releases its memory
  after 16 failed tries of a blob, and starts again when that blob can be read. It then waits for memory again, and may be refused. A read of records still keeps its reservation.
- **Tests.** `holdsNoEarlierStateThroughAnOutageOfWrites` and `holdsNoMemoryForAReadThatAnOutageInterrupts` of `RestoreAvailabilityTest`.
- **Still open.** If the bucket hangs, an independent test saw the reservation end about 15 s before the 74 MB that it stood for. The node shed load, and did not end. No test shows it yet.
