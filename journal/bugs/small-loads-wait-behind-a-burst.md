# Small loads wait behind a burst of large ones (open)

- **Found by** an independent test of large loads on a slow link.
- **Symptom.** The first small loads beside 50 large ones waited up to 6.2 s on a link of 1.5 MB/s, against 5 s before the limiter.
- **Cause.** While the store has been idle, 32 requests of any size start at once, and a small one queues behind their bytes on the link.
- **Why it stays.** That burst is what loads one large state at full speed, and the link's rate is unknown before the first answers. No fix was tried.
- **Test,** expected to fail: `RequestLimiterTest.letsSmallRequestsPassABurstOfLargeOnes`.
