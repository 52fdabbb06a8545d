# A read without memory dropped the continuations of writes

- **Found by** an independent test of [the restart of reads](read-continuation-ran-twice.md), by a model. No release had the bug.
- **Symptom.** Beside such GETs, 14 of 201 POSTs ran a continuation.
- **Cause.** A read's `whenDone` that lacked memory discarded the instance.
- **Tried and undone.** It ended only the read-only continuations. That [left fields wrong](dropped-continuation-kept-its-instance.md).
- **Fix.** It may exceed its pool, like a continuation that writes.
- **What remained.** On a node that is over its budget, it can lack memory even so. It has then run in part, and only a new instance has consistent fields.
  In three runs of the original load, 42 of 42, 41 of 45 and 85 of 85 POSTs ran a continuation.
- **A later attempt** made handlers wait for memory, and [was undone](memory-shortage-discarded-instances.md).
- **Tests.** `ReadShortageTest.continuationOfAReadExceedsItsPoolAndKeepsTheInstance`. `keepsTheInstanceOfAReadOnANodeThatIsOverItsBudget` is expected to fail.

**Fixed later.** An instance with waiting continuations now has an [allowance](../../docs/operations/memory.md#allowance), and both tests pass.
