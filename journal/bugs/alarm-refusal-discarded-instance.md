# A refusal in `onAlarm` discarded the instance

- **Found by** an independent test of the core, by a model.
- **Symptom.** `onAlarm` threw `RefusedException` before any write. The instance's fields and waiting continuations were dropped, and their requests
  got `outcome_unknown`.
- **Cause.** The host removes the alarm in the same transaction before the handler runs, and that counted as the handler's first write.
- **Fix.** Only the handler's own operations and writes of keys count.
- **Test.** `PendingOperationTest.refusalOfAnAlarmKeepsTheInstance`.
