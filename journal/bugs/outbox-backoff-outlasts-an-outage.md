# An outbox's backoff outlasts a bucket outage

- **Found by** a random seed with a long outage, and an independent review of the longer timeout that followed.
- **Symptom.** After an outage of 220 s, a message arrived 71 s after the bucket had returned. A sender that has deleted itself waits as long.
- **Cause.** Each refused delivery doubles the delay, up to 256 s, and the end of an outage does not reset it.
- **Fix.** A delivery that fails while the sender's node has an outage checks every 8 s whether that has ended, and then starts with a new backoff. It makes no more attempts during the outage than before.
- **Test.** `OutboxBacklogTest.deliversSoonAfterALongBucketOutage`, and the random outages with their first final timeout.
- **On real nodes,** after an outage of 90 s, the message arrived 40 s later without the fix, and 8 s with it.
