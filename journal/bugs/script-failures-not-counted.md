# No metric counted a script's failures

**Found by** an independent test.

**Symptom.** `tenure_handler_failures_total` stayed 0 while handlers threw, so a failing canary was invisible.

**Cause.** The node counted only exceptions of Java code.

**Fix.** It counts failed results, resets by the object itself, and the exceptions of RPC methods and socket handlers that the worker reports.

**Cost.** None.

**Test.** `transactions.test.ts`, "that throws is counted".
