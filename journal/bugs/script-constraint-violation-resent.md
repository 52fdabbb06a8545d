# A write that could never commit was resent without end

**Found by** an independent test.

**Symptom.** A deferred foreign key, `OR ROLLBACK` or `ctx.abort()` in `onMessage` blocked the client's later writes, and reset the object at each resend.

**Cause.** The instance ended without a result for its event, so the node stored no rejection.

**Fix.** An instance that ends inside a handler first sends that handler's rejection.

**Cost.** None.

**Test.** `transactions.test.ts`, "is rejected once, and changes nothing".
