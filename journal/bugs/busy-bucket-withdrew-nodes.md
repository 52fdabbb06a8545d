# A busy bucket withdrew healthy nodes, and probes kept it busy

- **Found by** a run on 60 machines.
- **Symptom.** 11 healthy nodes withdrew, and probes moved more bytes than the logs.
- **Cause.** One slow probe counted as a fault, and peers repeated probes of the failed size without a pause.
- **Fix.** [Health by progress](../decisions/health-by-progress.md).
- **Cost.** A node whose route is slow, but answers at least every 2 s, no longer withdraws.
- **Test.** `OverloadScenarioTest.probesAtMostOnceASecondForANodeWhoseRequestsTimeOut`, `PartialFailureScenarioTest.noNodeResignsIfAThirdOfAllBucketWritesTimeOut`.
