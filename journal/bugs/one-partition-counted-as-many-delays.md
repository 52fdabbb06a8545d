# Healthy nodes withdrew after a partition on slow machines

- **Found by** an independent test.
- **Symptom.** After a healed partition, the isolation of another node withdrew healthy ones: in 41 of 100 simulated seeds.
- **Cause.** Each stall of the measuring process restarted the timeouts, so one partition counted as repeated delays, and the link stayed impaired.
- **Fix.** Only a reply ends a delay. None of the 100 seeds fails.
- **Cost.** None measured.
- **Test.** `OverloadScenarioTest.onlyAnIsolatedNodeWithdrawsAfterAPartitionOfTheOthers`.
