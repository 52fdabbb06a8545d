# A backlog of alarms quarantined a healthy object

- **Found by** an independent test of the quarantine, by a model.
- **Symptom.** Another object crashed the node five times. An object with 1,000 due alarms was quarantined too, although dozens of them finished between any two crashes.
- **Cause.** A chain of alarms is one item of a batch for up to 5 s, and only the end of a batch clears its crashes.
- **Fix.** After a crash, a chain ends with its first turn.
- **Test.** `CrashOriginTest.doesNotQuarantineAnObjectWhoseAlarmsFinishBetweenCrashes`.
