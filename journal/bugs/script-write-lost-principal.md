# A write after an `await` was recorded under `system`

**Found by** an independent test.

**Symptom.** The history did not name the user. A request that another user's event resumed was recorded under that user.

**Cause.** Only an event's first commit named it.

**Fix.** The gate follows each event's principal, and starts a new task when another principal's code continues.

**Cost.** None.

**Test.** `transactions.test.ts`, "has its writes recorded under its principal".
