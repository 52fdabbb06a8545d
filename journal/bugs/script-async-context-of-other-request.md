# A callback ran with another request's `AsyncLocalStorage`

**Found by** an independent test.

**Symptom.** The callback of `storage.transaction` saw another user's value, or none.

**Cause.** An immediate ran the first waiting task, in the context of whichever code had scheduled it.

**Fix.** Immediates have an empty context. Sections and timers restore that of their caller.

**Cost.** None.

**Test.** `transactions.test.ts`, "keeps each request's AsyncLocalStorage".
