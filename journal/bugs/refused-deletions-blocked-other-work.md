# Refused deletions stopped alarms and delayed checkpoints

- **Found by** reading the limiter, and then the other callers of `delete`.
- **Symptom.** On a real node whose bucket refused only `DELETE`, 64 of 150 released objects were woken for their alarms. Behind 3,000 failing deletions, 100 simulated background writes took 23 s.
- **Causes.** A wake-up kept one of 64 slots until its entry was deleted, and so did the clean-up of a deleted object. A deletion's retries waited in one queue with checkpoints, and nothing bounds their number.
- **Fix.** A wake-up frees its slot when the deletion is submitted, and clean-ups have slots of their own. The retries of background deletions have their own queue, with 8 requests at a time.
- **A wrong guess.** The deletions of segments were the suspect, but they already had their own queue: in 40 simulated minutes they changed neither the log's size nor the rate of checkpoints.
- **Cost.** After the fault, each shard deletes its backlog with 8 requests at a time. An entry that stays in the bucket still counts toward the 16,384 at which [a scan ends](refused-wake-ups.md).
- **Tests.** `WakeUpStarvationTest.firesAnAlarmWhileTheBucketRefusesDeletions` and `RequestLimiterTest.letsBackgroundWritesPassFailingDeletions`.

## Deletions that hang

- **Found by** an independent test with 900 released objects, whose alarms were up to 40 s late if deletions hang, and 34 s with 503.
- **Causes.** A deletion's first attempt waited in one queue with the wake-ups' reads, and held one of its slots until the timeout. Its failure also counted as throttling, although its success counts as nothing.
- **Fix.** First attempts have a queue of their own too, and no deletion shrinks a window. The two parts were not measured apart.
- **Result.** On a real node the last of 900 alarms fired after 8.4 s if deletions hang, 7.2 s with `SlowDown` and 6.6 s without a fault. Before, those were 51, 8.7 and 6.7 s, so the delay with 503 did not repeat.
- **Cost.** A store that throttles only deletions gets them at the pace of their own queues, and a node can have twice as many background requests in flight, within the same window.
- **Test.** `WakeUpStarvationTest.firesManyAlarmsOnTimeWhileDeletionsFail`, in which 433 of 900 alarms had fired after 5 s.

## Still open

16,384 entries that cannot be deleted fill the set of taken entries, so no scan reaches a later one. Forgetting them would wake their objects at every scan, and remembering all of them has no bound.
`firesAnAlarmBehindManyEntriesThatTheBucketDoesNotDelete` is expected to fail; with 16,000 entries its alarm fires.
