# Mirrors and history reads showed a part of a salvaged write

- **Found by** reading, by a model, and shown in the simulation.
- **Symptom.** After `salvage --apply` of a write of over 1 MiB, `readStateAtSequence` gave states with only some of its keys, and each
  such part was a Change of its own.
- **Cause.** The command split every write into records of 1 MiB, because a copy can exceed any record.
- **Fix.** A write within the limit of a transaction stays one record. The keys of a larger one carry the marker of a
  [restore](partial-restore-was-visible.md), which now can name its last record. A purge inside them replays the later records over the whole
  state, so appends are stored as puts, and alarms, messages and deduplication entries follow in a record without the marker.
- **Cost.** Subscribers get the whole state after a salvaged write of over 12 MiB.
- **Test.** `CopyAtomicityTest.showsNoPartOfAWriteThatTheOperatorSalvages`.
