# An instance outlived its dropped continuations

- **Found by** an independent test of [a fix for continuations](short-read-dropped-writing-continuations.md), by a model. No release had the bug.
- **Symptom.** A GET set a field that both callbacks of its `whenDone` clear. Neither ran, so the object served a stale cache until it left memory.
- **Cause.** Another read's `whenDone` lacked memory, which ended all read-only continuations and kept the instance.
- **Fix.** A continuation is dropped only with its instance again. A read's `whenDone` may exceed its pool first. Failure callbacks for the dropped ones would
  not repair the fields that the interrupted one had changed.
- **Cost.** On a node over its budget, such a `whenDone` can drop the continuations of writes.
- **Test.** `ReadShortageTest.fieldDoesNotOutliveADroppedContinuation`.
