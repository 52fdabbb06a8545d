# An outbox's backoff outlasts a bucket outage

- **Found by** a random seed with a long outage, and an independent review of the longer timeout that followed.
- **Symptom.** After an outage of 220 s, a message arrived 71 s after the bucket had returned. A sender that has deleted itself waits as long.
- **Cause.** Each refused delivery doubles the delay, up to 256 s, and the end of an outage does not reset it.
- **Fix.** None was tried. The end of an outage could restart those deliveries, with jitter.
- **Test.** `OutboxBacklogTest.deliversSoonAfterALongBucketOutage` is expected to fail.
