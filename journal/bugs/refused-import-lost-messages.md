# An import lost the messages for an object that it refused

- **Found by** an independent test of the backup commands, by a model.
- **Symptom.** `import` refused a receiver that a client had opened, and started its sender. The advised deletion of the receiver erased the delivered message.
- **Cause.** Only `restore-backup` omitted the wake-up entries of objects whose outbox leads to a failed one.
- **Fix.** Both commands use `PendingWakeUps`, which omits and reports those senders.
  A client or an alarm could still send, so `import` now checks all objects first, like `restore-backup`. After a refusal it creates nothing if a missing object has an alarm or an outbox.
- **Cost.** Such a sender's alarms wait too. One refused object blocks the others until it is deleted or omitted. A file with alarms or outboxes is read once more, with two more GETs for each new object.
- **Fixed later.** No node runs the objects of such an import until their [batch](../decisions/creation-batches.md) has committed.
- **Tests.** `ResumedCreationTest.importCreatesNoOutboxOrAlarmBesideARefusedObject` and `importStartsNothingBeforeARefusedObjectIsReplaced`.
