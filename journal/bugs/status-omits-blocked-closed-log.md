# `status` omitted a closed log that a damaged segment blocks

- **Found by** an independent test of the recovery commands, by a model.
- **Symptom.** All objects of the log were blocked, and `status` showed it as `CLOSED`, without a problem or a recovery.
- **Cause.** A node's status had only recoveries, which end when the log is closed. A failed load of a closed log was only logged, and counted as `segment_damaged`.
- **Fix.** `DamagedLogs` keeps each failed read until it succeeds or the log is drained. The status lists the log as a recovery with
  the segment's error, which is a problem. So is the same wait before the log is closed.
- **Cost.** `tenure_recoveries` counts these logs too. A node of an earlier release shows the recovery, but no problem.
- **Tests.** `DamagedSegmentTest`, `DamagedLastSegmentTest.statusNamesASegmentThatNoDiskHas`, `HealthAssessorTest`.
