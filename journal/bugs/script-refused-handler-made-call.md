# A handler that refused still made its calls

**Found by** a review of the handlers' rollback.

**Symptom.** A stub's call or a `fetch` left although its handler threw a `RefusedError`.

**Cause.** A refusal before the first write keeps the instance, and with it the calls that wait at the output gate.

**Fix.** Those calls are rejected.

**Cost.** None.

**Test.** `transactions.test.ts`, "that refuses makes no call".
