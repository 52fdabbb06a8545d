# The imported alarm of a script was deleted without a run

- **Found by** an independent test on real processes.
- **Symptom.** An alarm with any name but `alarm` vanished when it was due.
- **Cause.** A script has one alarm, with that name.
- **Fix.** At its activation, a script without an alarm takes the earliest other one. Any further one is logged when it is dropped.
- **Test.** `ScriptSalvageTest.runsAnImportedAlarmOfAnyName`.
