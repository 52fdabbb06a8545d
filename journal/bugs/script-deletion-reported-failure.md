# A deletion after an `await` reported a change of owner

**Found by** an independent test.

**Symptom.** The object was deleted, and its caller got a retryable error.

**Cause.** The response was a commit of its own, which followed the deletion and was dropped.

**Fix.** A request's last writes commit with its response. One that goes on after the deletion is told of it.

**Cost.** None.

**Test.** `transactions.test.ts`, "that deletes its object after an await".
