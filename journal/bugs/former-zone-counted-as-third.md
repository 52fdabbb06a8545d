# A former zone counted as a third one

- **Found by** an independent test of the zone rule, by a model.
- **Symptom.** In a fleet with two zones left, one crash during a bucket outage stopped writes.
- **Cause.** An owner remembered the former zone of a restarted node, so it made no exception for two zones.
- **Result.** That exception [lost confirmed writes](isolated-zone-confirmed-writes.md) and is gone, so this is now [the stall of two zones](two-zones-stalled-in-an-outage.md), which has the test.
