# A rolled-back head blocked its object, the drain and backups

- **Found by** an independent test of the recovery commands, by a model.
- **Symptom.** A head went back to a revision from before the floor of its owner's log, and the owner crashed. The object answered
  `corrupt_data`, the log stayed `CLOSED`, and `delete --force`, `restore-backup` and `backup` failed.
- **Cause.** A takeover treated every tail that starts after a gap as the sign of a stale head, and failed or retried without end.
- **Fix.** If a second read shows the same revision, the takeover continues without the tail, and the drain reports and salvages it.
  The head gets no loss entry for that log, because the drain deletes what a loss entry explains. The drain also knows the positions of
  an object whose records exceed its memory; it had salvaged none of those.
- **Cost.** One more read of a stale head.
- **Tests.** `DrainSalvageTest.keepsATailThatDoesNotContinueARolledBackHead`, `LogIndexTest.aPartitionKeepsTheEpochEndsOfAnOversizedObject`.
