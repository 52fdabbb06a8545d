# A crashing continuation of an alarm was never quarantined beside a second alarm

- **Found by** an independent test of [the fingerprints of continuations](crashing-continuation-was-never-quarantined.md), by a model.
- **Symptom.** Two periodic alarms each made a call, and one's `whenDone` ended the process. Nodes crashed 12 times, without a quarantine.
- **Cause.** All alarms have one work fingerprint, so their continuations shared a chain fingerprint, and the harmless one cleared the attempts of the other.
- **Fix.** The chain fingerprint includes the alarm's name.
- **Limit.** By reading, a chain is not recognized if the alarm's name differs in each attempt and other continuations finish in between. The continuations of different opens, and of requests that differ only in principal or headers, still share a fingerprint.
- **Test.** `CrashOriginTest.quarantinesAContinuationOfAnAlarmBesideThatOfAnother`.
