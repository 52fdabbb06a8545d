# Concurrent transactions took quadratic memory

**Found by** an independent test.

**Symptom.** 3,000 `storage.transaction` calls at once ended a worker with 512 MiB.

**Cause.** Each section that closed scheduled two immediates for every waiting task.

**Fix.** Each section has its own queue, and at most 256 tasks are scheduled.

**Cost.** None.

**Test.** `transactions.test.ts`, "runs 3,000 concurrent transactions in little memory".
