# Mirrors and history reads showed a part of a restore

- **Found by** an independent test of the backup commands, by a model.
- **Symptom.** During a restore of over 1 MiB, a mirror held keys of both states. So did `readStateAtSequence` inside that restore.
- **Cause.** One CAS adds all of a restore's records, but each was sent as a Change and could be read as a state.
- **Fix.** The system key `restore` marks the records. A subscriber that has missed one gets the state. `HistoryReader.readState` applies the remaining
  ones, which also covers pins, purges, `inspect`, `export` and another restore. One record of any size would exceed the limits of frames and memory.
- **Cost.** Such a restore sends each subscriber its whole state. Restores that an earlier release wrote have no marker, and its nodes ignore the key.
- **Test.** `RestoreAtomicityTest`.
