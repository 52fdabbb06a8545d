# A replay from inside a copy lacked its earlier pieces

- **Found by** an independent test of copies and purges, by a model.
- **Symptom.** `purge --before` named the second of a copy's seven records. The first state plus the later writes then had 28 of 40 keys. The current state, later states, `verify` and `restore` were right.
- **Cause.** A state inside a copy reads as empty, while `readWrites` attributed a committed copy's changes to each piece. Moving the purge's cut would not have corrected such a replay without a purge.
- **Fix.** Pieces have no changes. The write that commits the copy lists all its keys, from the state before that write, which a purge keeps. `CopyChanges` copies each value on access.
- **Cost.** That write is a page of its own, and needs the time and memory of `readStateAt`. On a node without room for that state, its read fails like `readStateAt`.
- **Tests.** `PurgeCutTest.replaysAWholeCopyAfterAPurgeInsideIt` and `CopyHistoryTest.listsACopyInOneWriteBeforeTheChangesOfItsContinuation`.
