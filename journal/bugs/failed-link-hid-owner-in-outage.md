# In an outage, one failed link made running objects unreachable through a node

- **Found by** an independent test on real processes.
- **Symptom.** The node answered `unavailable` for each object of the peer behind the link, unless it had routed it before.
- **Cause.** The search for an owner without the bucket asked each peer only directly.
- **Fix.** After 100 ms without an answer, it also asks through up to three random peers.
- **Cost.** Up to three more calls for each silent peer, within the same rate limit.
- **Test.** `OutageScenarioTest.runningObjectsAreJoinedThroughAnyNodeBesideAFailedLink`.
