# A socket resumed with the state from before its last message

- **Found by** independent tests of the client libraries and of the object API, by models.
- **Symptom.** After a failover, a client received a key that was written after its own `unsubscribe`. Likewise, a revocation by tag missed a socket whose last message had added that tag.
- **Cause.** The socket resumed with its gateway's state. The subscription caught up, and the fences were tested, before the resend brought the logged state.
- **Fix.** `Resumption` first looks for a later state in the client's outcomes, and tests the fences against that. If a purge has erased the state, the socket does not resume.
- **Cost.** A reconnect in that last case.
- **Tests.** `ResumptionTest.doesNotCatchUpASubscriptionThatAnUnansweredMessageHasEnded` and `doesNotResumeASocketWhoseLostChangeWasPurged`.
