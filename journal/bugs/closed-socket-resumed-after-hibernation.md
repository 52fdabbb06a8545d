# A closed socket came back after hibernation or an abandoned turn

- **Found by** two independent tests of the object API, by models.
- **Symptom.** An object hibernated, a revocation was confirmed, and the owner failed: the closed socket resumed, read and wrote. After an abandoned turn, a queued Send of a closed socket ran without any fault.
- **Cause.** A rebuilt runtime took only each connection's state. It did not know that the connection could resume, so it stored no fence, nor that it was closed.
- **Fix.** `CommittedConnections` restores both. A close or an `unsubscribe` in `onResume` now stores a fence too, and so does any other change there that commits with a write. One rule covers all of it, in `Resumption`: a connection resumes with its last committed state, or not at all.
- **Cost.** One record for such an `onResume`.
- **Tests.** `ResumptionTest.doesNotResumeASocketThatWasClosedAfterHibernation`, and `RandomResumptionTest`, which checks the rule and failed in 6 of 6 seeds before.
