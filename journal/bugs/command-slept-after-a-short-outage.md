# A command sent nothing after a short outage

- **Found by** an independent test, before the limiter's release.
- **Symptom.** After an outage of 3 s, a backup or import with blobs of 6 MB gave up, although the store worked again.
- **Cause.** In an outage the limiter spaced writes by their size, and relied on a lease renewal to notice the end. A command has no lease.
- **Fix.** A large write waits only while another write has been sent within a second.
- **Cost.** A command repeats one large body a second during an outage.
- **Test.** `RequestLimiterTest.noticesTheEndOfAnOutageWithOnlyLargeWrites`.
