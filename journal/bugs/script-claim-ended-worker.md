# A claim's name ended the worker

**Found by** an independent test.

**Symptom.** A name with an unpaired surrogate, or of millions of characters, made the node replace the worker.

**Cause.** The node's JSON parser refuses such a property name.

**Fix.** The worker checks the names, and only that rule fails.

**Cost.** None.

**Test.** `transactions.test.ts`, "refuses the token".
