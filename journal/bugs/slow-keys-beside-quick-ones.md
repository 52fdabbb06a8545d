# Slow keys never loaded beside quick ones

**Found.** An independent test of store and machine faults, by a model. With 2 s of latency on one prefix, an object
never loaded, or alarms did not fire.

**Cause.** Each quick answer halved the timeout that all keys share, before the slow request was retried.

**Fix.** The retry for a key that has timed out gets twice the highest latency of the last 5 s, and keeps that timeout
while it runs.

**Cost.** A retry that hangs within 5 s of a late answer is noticed later.

**Test.** `AdaptiveTimeoutTest`.
