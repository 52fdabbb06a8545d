# An import lost the messages for an object that it refused

- **Found by** an independent test of the backup commands, by a model.
- **Symptom.** `import` refused a receiver that a client had opened, and started its sender. The advised deletion of the receiver erased the delivered message.
- **Cause.** Only `restore-backup` omitted the wake-up entries of objects whose outbox leads to a failed one.
- **Fix.** Both commands use `PendingWakeUps`, which omits and reports those senders.
  A client or an alarm could still send, so `import` now checks all objects first, like `restore-backup`. After a refusal it creates nothing if a missing object has an alarm or an outbox.
- **Cost.** Such a sender's alarms wait too. One refused object blocks the others until it is deleted or omitted. A file with alarms or outboxes is read once more, with two more GETs for each new object.
- **Open.** An object can be opened after its check, or after an interrupted run. The heads cannot be created atomically, so a fix needs a stored mark that keeps nodes from running them.
- **Tests.** `ResumedCreationTest.importCreatesNoOutboxOrAlarmBesideARefusedObject` and `importStartsNoOutboxThatLeadsToARefusedObject`.
  `RecoveredOutboxTest.deliversToATargetThatTheFirstImportRefusedAfterAClientHasOpenedTheSender` is expected to fail.
