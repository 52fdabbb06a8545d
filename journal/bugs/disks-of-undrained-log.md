# status released the only intact copy of a closed log

**Found.** An independent test of the operator's tools, by a model. With a flipped bit in a segment, a log was closed
and could not be drained. `status` called its disk safe to discard.

**Cause.** A log is closed without a read of its owner's segments, but `status` and a shutdown took "closed" for "in the
bucket".

**Fix.** Both keep the disks of a log with entries above its floor until it is drained (`Lease.needsDisks`).

**Cost.** A shutdown soon after a peer's crash also waits for the drain of that peer's log.

**Test.** `LivenessCommandsTest.statusKeepsTheDiskOfAClosedLogThatIsNotDrained`,
`LossScenarioTest.shutdownKeepsTheDiskUntilAClosedLogIsDrained`.
