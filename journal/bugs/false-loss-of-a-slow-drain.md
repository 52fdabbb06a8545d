# A false loss report by a slow drain

**Found by** the random simulation, in 1 of 3,000 seeds.

**Symptom.** A node reported a lost write that was in the object's history.

**Cause.** Two nodes drained one log. The slower had read a head before the other moved the tail into it. A drained log has
no tails, so it compared the log's last position with its stale head.

**Fix.** Before it reports a loss for an empty tail, a drain reads the head again.

**Cost.** One GET before such a report.

**Test.** `SlowDrainTest`.
