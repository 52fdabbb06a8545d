# A wrong store clock made a restore select the wrong state

- **Found by** an independent test of the clock check, by a model.
- **Symptom.** With the store 10 minutes behind, `restore --at TIME` succeeded and kept a later write.
- **Cause.** Nodes stamped writes by the store's clock, and commands took times by their own.
- **Fix.** Neither can tell which clock is right, nor by which one the operator means the time. `restore` and `purge` now send their
  clock, and a node that follows the store refuses a time if that clock disagrees too. `export --at TIME` compares its clock with the
  store's, and `collect --retention` uses the earlier of the two.
- **What remains.** Times that application code takes from `Instant.now()` are off by the store's error, unless `--check-clock=false` is set.
- **Cost.** Until the clock is corrected, the operator has to give a position.
- **Test.** `ClockConflictTest`. The changes to `export` and `collect` have none.
