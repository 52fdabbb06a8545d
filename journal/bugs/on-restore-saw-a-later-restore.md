# `onRestore` ran on the state of a later restore

- **Found by** an independent test on real processes.
- **Symptom.** After two restores without a request between them, both calls ran after the second.
- **Cause.** A restore added its notice beside a pending one, so a state could have the notice of another.
- **Fix.** A state has at most one notice, its own. A restore first runs the pending handler, and is refused if that fails or takes over 45 s. `restore --force` replaces the pending notice and keeps its previous position.
- **Failed attempts.** An unbounded wait could not undo a restore whose migration never ended. A wait of 3 s, and then of 30 s, after which the restore proceeded, only narrowed the bug: no timeout tells a slow migration from an endless one, so the operator must.
  Merging the two calls by default breaks the promise of one call for each restore without anybody noticing.
- **Cost.** Undoing a restore on whose state the handler throws needs `--force`.
- **Tests.** `RestoreHandlerTest.callsTheHandlerOnItsOwnStateAfterAMigrationOfFortySeconds` and `undoesARestoreWhoseMigrationNeverEndsOnlyByForce`.
