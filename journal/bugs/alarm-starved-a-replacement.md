# A repeating alarm made `restore-backup --replace` fail every time

- **Found by** an independent test on real processes. A failure right after a deletion was seen once, and then reproduced.
- **Symptom.** The command lost its CAS, and the other named objects stayed unavailable in the staged batch. After a deletion it exited with 1 and "was not released".
- **Cause.** A wake-up claimed the object between its release and the new head. The command asked for one release, and took its refusal as final, also if the deletion had just removed the object.
- **Fix.** The command stores a pause that sorts before all wake-up entries, so nodes read it in the scan that they make anyway. It repeats the release until they have had time to see it, and looks at the head again after a refusal.
- **Rejected.** Uploading before the release: the salvage of the replaced writes must still follow it, and takes longer than a short alarm.
- **Cost.** Up to 7 s for an object with an alarm. After a killed command, that object's alarms are up to five minutes late.
- **What remains.** A node of 0.3.0 ignores the pause, and it ends after five minutes. A message from another object claims the object as a client does.
- **Tests.** `ReplacementTest.replacesAnObjectWhoseAlarmsKeepFiring`, `WakeUpEntryTest.postponesAnAlarmUntilAnAbandonedPauseHasExpired`, `ReplacedHistoryTest.recoversAnObjectWhoseDeletionEndsBeforeItsRelease`.
