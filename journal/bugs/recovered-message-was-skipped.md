# A recovered message was skipped after its name had sent again

- **Found by** a reading of the backup commands, by a model.
- **Symptom.** A sender was deleted, its name sent to the same target, and its earlier state was recovered or imported. The target acknowledged the pending message without applying it.
- **Cause.** A target skips every order below its highest, unless the message is salvaged.
- **Fix.** A sender marks the messages of its deleted or lost epochs as salvaged when it delivers them, so the target looks them up in its ranges.
- **Cost.** Such a message applies after those of the reused name.
- **Open.** One below the target's last 32 ranges is still skipped, now with an error in the log, which a true repeat of that age causes too. No fix was tried.
- **Tests.** `RecoveredOutboxTest`.
  Its `appliesAMessageThatPrecedes33InboxRanges` is expected to fail.
