# The marker of an unfinished import or recovery made later runs skip objects

- **Found by** an independent test of the backup commands, by a model. No release had the marker.
- **Symptoms.**
  - A repeated import left a receiver deleted and started its sender, so the message was lost.
  - `restore-backup` reported a recovery from a newer generation that it had not made.
  - `import` exited with 0 and skipped an object that no run of its file had created.
  - A resumed recovery copied purged salvage back into the bucket.
- **Cause.** The marker never expired, and every revision above its time counted as the command's own. Other imports, recoveries and forced deletions take their revisions from the clock too.
- **Fix.** The marker is removed. A remaining key under `unfinished/` is ignored.
- **Cost.** The bugs of a resumed [import](resumed-import-repeated-alarms.md) and [recovery](resumed-recovery-was-refused.md) are open again.
- **Tests.** `ResumedCreationTest.repeatedImportCreatesTheDeletedTargetOfARefusedSender` and `refusesAnExistingObjectOfANewerGenerationAfterAnUnfinishedRecovery`.
