# A recovered message was skipped after its name had sent again

- **Found by** a reading of the backup commands, by a model.
- **Symptom.** A sender was deleted, its name sent to the same target, and its earlier state was recovered or imported. The target acknowledged the pending message without applying it.
- **Cause.** A target skips every order below its highest, unless the message is salvaged.
- **Fix.** A sender marks the messages of its deleted or lost epochs as salvaged when it delivers them, so the target looks them up in its ranges.
- **Cost.** Such a message applies after those of the reused name.
- **Narrowed later.** A message is skipped only beyond [the limit of 256](../../docs/reference/limits.md#time-and-concurrency) takeovers or deletions.
- **Tests.** `RecoveredOutboxTest`.
  Its `appliesAMessageThatPrecedes33InboxRanges` now passes.
