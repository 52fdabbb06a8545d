# A load decoded all pending tasks without a reservation

- **Found by** a review of [an earlier fix](failing-target-blocked-outbox.md), by a model.
- **Symptom.** An object with 6,000 pending tasks held all of them decoded on a node whose states had half of their share.
- **Cause.** A decoded task takes several times its stored size. None was deferred, because failing tasks must not hold up later ones.
- **Fix.** On such a node, the tasks beyond 512 KiB stay in the state. A cursor decodes up to 16 at a time, and each pass gives every task one attempt. A failed task is dropped from memory until the next pass. New tasks start as before.
- **Cost.** The retry of such a task waits for the slowest attempt of its pass. A task whose result waits for `onTaskResult` stays decoded.
- **Tests.** `OutboxBacklogTest.boundsTheMemoryOfPendingTasksAfterALoad` and `givesEachDeferredTaskItsAttemptsAndOneResult`.
