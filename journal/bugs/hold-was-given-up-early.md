# A backup gave up its hold after 0.4 s of failed writes

- **Found by** an independent test on real processes.
- **Symptom.** `export` went on without a hold although its credentials could write, and failed beside an erasure.
- **Cause.** Any eight failures in a row counted as read-only credentials.
- **Fix.** Only status 403 does. Other failures are retried for about 10 s.
- **Test.** `ErasureDuringCutTest.createsItsHoldAfterABurstOfFailures`.
