# `onRestore` ran on the state of a later restore

- **Found by** an independent test on real processes.
- **Symptom.** After two restores without a request between them, both calls ran after the second.
- **Cause.** A restore stopped a newly claimed object before its first turn, and added its notice beside the pending one.
- **Fix.** A restore first runs the pending handler, for up to 30 s; 3 s did not even cover one handler. The first version waited without a bound, and an independent test could then not undo a restore whose migration never ended.
- **What remains.** If that handler fails, or no node runs the object, both calls follow the second restore. Refusing it would leave no way out of a state on which the handler throws.
  Merging the two calls was built and removed, because the handler is promised once for each restore. A handler that never returns is run, and quarantines the object, as its wake-up would within 10 s.
- **Cost.** Such a restore waits for one turn.
- **Tests.** `RestoreHandlerTest.callsTheHandlerOfEachOfTwoRestoresOnItsOwnState` and `undoesARestoreWhoseMigrationNeverEnds`.
