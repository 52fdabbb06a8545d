# A section stalled on woken code, and admitted its event's other branch

- **Found by** an independent test.
- **Symptom.** A transaction that raced a queue's consumer with a timeout always got the timeout. A branch of `Promise.all` ran between a transaction's `get` and `put`, and 10 of 20 increments were lost.
- **Cause.** Nothing tells which promise a section awaits. Woken code was held back for as long as the transaction had a timer, and earlier work of the event was admitted at once.
- **Fix.** Both wait for a grace period of 250 ms. Earlier work that is admitted after that throws if it and the section both use storage.
- **Cost.** Such a section can take 250 ms longer. A shorter timeout still wins its race.
- **Test.** `instance.test.ts`.
