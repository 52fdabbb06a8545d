# A forced salvage set an alarm again by its failed attempt

- **Found by** an independent test of the salvage commands, by a model.
- **Symptom.** An alarm's failed attempt was lost, the alarm ran again, and a retention removed that run. After `salvage --apply --force` it fired once more.
- **Cause.** The [check for an expired second run](forced-salvage-repeats-alarm.md) covered runs, but not the record that schedules a retry.
- **Fix.** That record stays `KEPT` too.
- **Cost.** The command exits with 1 for it.
- **Test.** `OldSalvageTest.keepsTheLostRetryOfAnAlarmWhoseSecondRunHasExpired`.
