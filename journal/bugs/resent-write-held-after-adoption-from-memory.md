# A resent write was held again after an adoption from memory

- **Found by** an independent test of the offline store in Chromium, by a model.
- **Symptom.** With a full quota, a client resent one of three held writes and was closed. The next client applied it. After a reload it was held as `refused`, and a resend applied it twice.
- **Cause.** `transferQueues` reset `committed.decisionCount`. The adopter's save was therefore incremental, and kept the old payloads. The bug came with the adoption from memory.
- **Fix.** The adopter gets the difference between the stored count and the queue's.
- **Test.** `offline-store.test.ts`, "does not hold a resent write again after its adoption from memory".
