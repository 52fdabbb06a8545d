# No metric counted a script's failures

**Found by** an independent test.

**Symptom.** `tenure_handler_failures_total` stayed 0 while handlers threw, so a failing canary was invisible.

**Cause.** The node counted only exceptions of Java code.

**Fix.** It counts failed results, resets by the object itself, and the exceptions of RPC methods and socket handlers that the worker reports. Those of an object's timers, of `waitUntil` and of promises that nothing awaits were added later. Outside an object they are the event `entry_failed`, in a message that a node of 0.3.0 ignores.

**Cost.** None.

**Test.** `transactions.test.ts`, "that throws is counted"; `extensions.test.ts`, "counts the uncaught exceptions".
