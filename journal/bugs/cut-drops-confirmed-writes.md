# A cut dropped confirmed writes

- **Found by** an independent test of the backup commands, by a model.
- **Symptom.** An object had once exchanged a message with one that was deleted later, and whose name was written during a `backup` or `export`. The command exited with 0, and 5 of 16 boards had none of their 100 writes.
- **Cause.** The old message's cause was missing from the selected state of the new object, and seemed present in its latest state. The cut went back to before the old message.
- **Fix.** A cut of the current state no longer goes back. `CutExtension` adds the record that holds the exact cause, and the visitor gets that object again. A last check, `CutBounds.describeMissingWrites`, compares what the visitor got with the positions read at the start. It names each object that is behind them or missing, and the command exits with 1.
- **A bug in the first fix.** It compared two clocks to decide whether to wait for a cause, and lost a message when a node was an hour ahead. `BackupFaultTest` found that. It now always waits; `waitsForACauseThatHasNotReachedTheBucket` shows it.
- **Cost.** An object may be copied twice. `export` to standard output collects its lines in a temporary file first.
- **Tests.** `ErasureDuringCutTest.keepsTheWritesAfterAMessageOfADeletedObjectWhoseNameIsUsedAgain` and `reportsAnObjectWhoseHeadIsLostDuringTheCut`.
