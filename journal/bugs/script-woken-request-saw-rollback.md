# A woken request answered with rolled-back state

**Found by** an independent test.

**Symptom.** A long poll that `onMessage` resolved got 200 with a write that the handler's exception rolled back.

**Cause.** It continued inside the handler's savepoint, and its result outlived the rollback.

**Fix.** It continues after the handler. A handler that fails after a write ends the instance without sending any other result.

**Cost.** None.

**Test.** `transactions.test.ts`, "the request that it has woken".
