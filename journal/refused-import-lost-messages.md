# An import lost the messages for an object that it refused

- **Found by** an independent test of the backup commands, by a model.
- **Symptom.** `import` refused a receiver that a client had opened, and started its sender. The advised deletion of the receiver erased the delivered message.
- **Cause.** Only `restore-backup` omitted the wake-up entries of objects whose outbox leads to a failed one.
- **Fix.** Both commands use `PendingWakeUps`, which omits and reports those senders.
- **Cost.** Such a sender's alarms wait too.
- **Open.** A client that opens the sender still starts it, and another object's alarm can still send to the refused one. No fix was tried.
- **Tests.** `ResumedCreationTest.importStartsNoOutboxThatLeadsToARefusedObject`.
  `RecoveredOutboxTest.deliversToATargetThatTheFirstImportRefusedAfterAClientHasOpenedTheSender` is expected to fail.
