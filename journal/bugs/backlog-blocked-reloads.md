# An outage's backlog kept hibernating objects from loading

- **Found by** an independent test on real processes.
- **Symptom.** On a full node, a reload failed after 10 s beside 190 MB of idle states. The object closed its sockets and stalled until the outage ended.
- **Cause.** Eviction assumed that all memory apart from states is about to be freed, and that a release frees a state. Neither holds in an outage. A failed reload started a release.
- **Fix.** A load that has waited for a whole maintenance pass evicts what it lacks now, whoever holds the rest. In an outage, eviction only hibernates, and counts no state that a checkpoint retains; a reload without memory is repeated, and bypasses the limit on loads, which those from the bucket may fill.
- **Cost.** Idle states also leave memory when a burst of other work delays a load.
- **Test.** `HibernationInOutageTest.evictsIdleStatesForALoadWhileABacklogHoldsTheMemory`.
