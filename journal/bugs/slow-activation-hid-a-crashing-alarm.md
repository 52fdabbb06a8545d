# A slow activation hid a crashing alarm

- **Found by** an independent test of [the fix for backlogs of alarms](alarm-backlog-quarantined-a-healthy-object.md), by a model. No release had the bug.
- **Symptom.** With an `onActivate` of 50 ms and a failing GET, a crashing alarm was not quarantined after 14 crashes.
- **Cause.** The turn ended after the activation. The chain ended with it, and its batch cleared the crashes although no alarm had run.
- **Fix.** Only a chain that has fired an alarm ends early.
- **Test.** `CrashOriginTest.quarantinesAnAlarmThatFollowsASlowActivation`.
