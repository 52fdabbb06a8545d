# A node with broken links recovered its own log

- **Found by** the simulation, in about one seed of 12.
- **Symptom.** Writes waited 7 s after a node had lost its large packets.
- **Cause.** The writer of a revocation recovers first, and the resigned node could win that race.
- **Fix.** It waits 0.5 s if a peer can hear of its resignation. A peer that cannot hear it polls its lease. An unconditional wait made three nodes slower.
- **Cost.** Up to five lease reads a second for 6 s, on a node with exactly one link down.
- **Test.** `PartialFailureScenarioTest.servesEveryClientWithEachSeedWhileANodeLosesLargeFrames`.
