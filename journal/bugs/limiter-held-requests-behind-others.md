# The limiter held requests behind unrelated ones

- **Found by** an independent test, before the limiter's release.
- **Symptom.** Beside large loads on a slow link, small objects waited up to 31 s and alarms did not fire. While only `leases/` failed, a write on a single node waited 20 s.
- **Cause.** Requests of a class waited in one order, and one large body filled the window. The lease's failures counted as an outage, and its retries kept every other write from being tried.
- **Fix.** Small requests keep a part of the window. Each client's first write in an outage is sent.
- **Cost.** One more request for each client in an outage.
- **Measured** with 50 loads of 1.2 MB on a link of 1.5 MB/s, in three runs beside the build before the limiter. No request was refused. Small objects took about 1 s instead of 4 s, and alarms were 0.8 to 2.3 s late instead of 5.7 to 7.7 s. The slowest small object, among the first few, took 4.9, 4.4 and 6.2 s, against 4.7, 5.0 and 4.8 s.
- **Test.** `RequestLimiterTest.letsSmallRequestsPassLargeOnes` and `triesAnotherClientsWriteWhileOnlySomeKeysFail`.
