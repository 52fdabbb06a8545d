# Refused deletions stopped alarms and delayed checkpoints

- **Found by** reading the limiter, and then the other callers of `delete`.
- **Symptom.** On a real node whose bucket refused only `DELETE`, 64 of 150 released objects were woken for their alarms. Behind 3,000 failing deletions, 100 simulated background writes took 23 s.
- **Causes.** A wake-up kept one of 64 slots until its entry was deleted, and so did the clean-up of a deleted object. A deletion's retries waited in one queue with checkpoints, and nothing bounds their number.
- **Fix.** A wake-up frees its slot when the deletion is submitted, and clean-ups have slots of their own. The retries of background deletions have their own queue, with 8 requests at a time.
- **A wrong guess.** The deletions of segments were the suspect, but they already had their own queue: in 40 simulated minutes they changed neither the log's size nor the rate of checkpoints.
- **Cost.** After the fault, each shard deletes its backlog with 8 requests at a time. An entry that stays in the bucket still counts toward the 16,384 at which [a scan ends](refused-wake-ups.md).
- **Tests.** `WakeUpStarvationTest.firesAnAlarmWhileTheBucketRefusesDeletions` and `RequestLimiterTest.letsBackgroundWritesPassFailingDeletions`.
- **Still open.** An independent test with 900 released objects had alarms up to 40 s late if deletions hang, and 34 s with 503, against 49 s before. By reading, each first failure counts as throttling, and shrinks the window that the wake-ups' reads share. No test shows it yet.
