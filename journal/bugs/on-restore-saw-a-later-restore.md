# `onRestore` ran on the state of a later restore

- **Found by** an independent test on real processes.
- **Symptom.** After two restores without a request between them, both calls ran after the second.
- **Cause.** A restore stopped a newly claimed object before its first turn, and added its notice beside the pending one.
- **Fix.** A restore first runs the pending handler. If that fails, or no node runs the object, the new notice replaces the pending one and keeps its `previous`.
  Refusing instead would leave no way out of a state on which the handler throws.
- **Cost.** Such a restore waits for one turn.
- **Tests.** `RestoreHandlerTest.callsTheHandlerOfEachOfTwoRestoresOnItsOwnState` and `servesNothingUntilTheHandlerHasSucceededForTheLastRestore`.
