# A rolled-back transaction still delivered and deleted

**Found by** an independent test.

**Symptom.** `deliver`, `deleteObject` and socket output took effect although their `transactionSync` or `transaction` threw.

**Cause.** Output was in a list of its own, which savepoints did not know.

**Fix.** Writes and output share one list in `ObjectStore`, which a savepoint truncates.

**Cost.** A socket message inside a rolled-back transaction is dropped, which Cloudflare sends.

**Test.** `transactions.test.ts`, "drops deliveries, deletions and output".
