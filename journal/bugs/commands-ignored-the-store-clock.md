# A recovery and `inspect` ignored the store's clock

- **Found by** an independent test of the operator commands, by a model.
- **Symptom.** With the store 10 minutes ahead, a recovered object failed `verify` and got a false loss record, and
  `inspect --at TIME` showed an empty state.
- **Cause.** Nodes take epochs and stamps from the store's clock, and these commands used their own.
- **Fix.** A restore's epoch is at least the time of both clocks, and a recovery's is above that of the witness. `inspect` and
  `history` compare the clocks as `export` does.
- **Cost.** One GET for each recovered object. While the clocks differ, `inspect` and `history` need a position.
- **Tests.** `RecoveryWithSalvageTest.recoversAboveTheEpochOfALostHeadWhoseClockWasAhead` and `SelectionByTimeTest`.
