# A recovered message applies again after a deletion in format 3

- **Found by** an independent test of the backup commands, by a model.
- **Symptom.** A target applied message 1, was deleted, and its name applied message 2. The sender was recovered from a backup with message 1 pending, and the target's log became `21` in place of `2`.
- **Cause.** Since the fix of [skipped messages](recovered-message-was-skipped.md), a recovered message applies if no range of the inbox has it. A tombstone before format 4 keeps no inbox.
- **Not fixable.** It is a row of the [fault model](../../docs/reference/promises.md#the-fault-model): the target has the same state whether or not it had applied message 1, and skipping such messages would lose the unapplied ones.
- **Tests.** `RecoveredOutboxTest.deliversAMessageAgainAfterAnEarlierReleasesTombstoneWithoutAppliedWork` shows what happens.
