# One failing target stopped its sender's other messages and tasks

- **Found by** an independent test of unreleased changes, by a model.
- **Symptom.** A sender with 1 MB of messages for a failing target failed over to a node whose states held half of their share. A later task and a message to a healthy object had not started after 90 s, and the metrics counted neither.
- **Cause.** The bound on decoded entries used one cursor for the whole outbox, which the failing target never advanced. Hibernation used the same cursor.
- **Fix.** Each target has its own cursor, and its queue is refilled when it is empty. Tasks are [deferred separately](load-decoded-all-tasks.md). The counts include deferred messages.
- **Cost.** A load scans the whole outbox, and decodes up to about 16 KiB, or one message, for each target. That memory is charged, but not reserved beforehand, so very many targets can exceed the budget. The previous release decoded every entry in this way.
- **Tests.** `OutboxBacklogTest.runsTasksAndDeliversToOtherTargetsWhileOneTargetFails`.
