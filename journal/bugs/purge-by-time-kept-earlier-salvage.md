# A purge by time kept earlier salvaged writes

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** A write was lost and kept, and the recovered object had no write before TIME. After `purge --before TIME`, `salvage` still printed its value.
- **Cause.** The purge's limit was the history's last write before TIME, and lost writes follow that one.
- **Attempt.** The limit was raised over the stored salvage. That missed a disk that returned later, and a history without a write before TIME.
- **Fix.** The purge stores its time and epoch (`PurgeTime`), also if it removes no history. Salvaged writes of earlier epochs up to that time are erased.
  `purge --before now` did nothing for an object without writes or takeovers, as after a lost head. It now takes the same path.
- **Cost.** Every purge by time reads the object's salvage, and stores one more system key.
- **Tests.** `KeptSalvageTest`, the tests that start with `purgeByTime`; `DrainSalvageTest.purgesTheSalvageOfAnObjectWithoutWrites`.
