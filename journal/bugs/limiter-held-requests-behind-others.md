# The limiter held requests behind unrelated ones

- **Found by** an independent test, before the limiter's release.
- **Symptom.** Beside large loads on a slow link, small objects waited up to 31 s and alarms did not fire. While only `leases/` failed, a write on a single node waited 20 s.
- **Cause.** Requests of a class waited in one order, and one large body filled the window. The lease's failures counted as an outage, and its retries kept every other write from being tried.
- **Fix.** Small requests keep a part of the window. Each client's first write in an outage is sent.
- **Cost.** One more request for each client in an outage.
- **Test.** `RequestLimiterTest.letsSmallRequestsPassLargeOnes` and `triesAnotherClientsWriteWhileOnlySomeKeysFail`.
