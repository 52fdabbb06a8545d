# The first node of a restart withdrew

- **Found by** the simulation with a limited bucket.
- **Symptom.** A healthy node withdrew with `PEERS_AND_BUCKET` while the fleet started.
- **Cause.** Its peers were still down, and one read took over 0.3 s.
- **Fix.** A slow read counts only while no other read is answered, and a process that has not reached a peer yet waits 2 s.
- **Cost.** A process that loses its uplink before it has reached any peer withdraws 1.7 s later.
- **Test.** `OverloadScenarioTest.firstNodeOfARestartDoesNotWithdrawOnASlowBucket`.
