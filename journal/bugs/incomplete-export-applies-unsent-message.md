# An incomplete export lost or repeated a message

- **Found by** an independent test of the backup commands, by a model.
- **Symptom.** One node could not write to the bucket, the other end of its message checkpointed, and all nodes crashed. `export --allow-incomplete` had only one end of the message.
- **Cause.** Records in a head were not checked. Their causes are in the bucket only if every log is.
- **Fix.** With an incomplete log, records are checked from 10 s before the earliest end of a log, also in heads. A purge in that time is reported.
- **Cost.** An object can be exported before its checkpoint; the command names it. The 10 s assumed that the clocks differ by less; [earlier records](export-with-clocks-apart.md) are now checked too.
- **Tests.** `IncompleteExportTest.dropsAndNamesACheckpointedRecordWhoseCauseIsNotInTheBucket`.
