# An import forgot what the deleted object had applied

- **Found by** an independent test on real processes.
- **Symptom.** After `delete` and the import of a hand-written file, the repeat of a keyed request applied again.
- **Cause.** The import replaced the applied work of the tombstone with that of its file, so that the messages in an export's outboxes would apply to the rewound state.
- **Fix.** It keeps the clients and keys of the tombstone, and its senders too unless the line has a position.
- **Test.** `RepeatAfterDeletionTest.refusesAnIdempotencyKeyOfAnObjectThatAnImportHasReplaced`.
