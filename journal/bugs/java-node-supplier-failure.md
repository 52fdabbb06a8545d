# One failure of the node supplier stopped the Java client

**Found by** an independent test of the client libraries, by a model.

**Symptom.** After the supplier threw once, writes stayed pending.

**Cause.** The exception ended the reconnection task, and no other was scheduled.

**Fix.** The client logs the failure and uses the last valid list. Without one it retries with backoff. An empty list or an
invalid URL counts as a failure.

**Test.** `ObjectConnectionTest.connectsAndReconnectsAlthoughTheSupplierOfNodesFails`.
