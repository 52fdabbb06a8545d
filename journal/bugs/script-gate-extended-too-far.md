# The new input gate failed three working programs

**Found by** an independent test.

**Symptom.** A loop of digests and writes exceeded 12 MiB. A handler failed because of work that it did not await. A rollback after waking a waiter reset the object.

**Cause.** A computation kept its transaction open, a handler's task went on after its return, and a woken reaction joined the transaction at once.

**Fix.** A computation ends the transaction, a handler ends when it returns, and a woken reaction waits.

**Cost.** None.

**Test.** `transactions.test.ts`, "ends a transaction at crypto.subtle", "ends before the work that it does not await" and "does not affect a request that the transaction has woken".
