# An export forgot what a deleted object had applied

- **Found by** a review of deletions, by a model.
- **Symptom.** A target applied a message and was deleted, while the sender still had the message in its outbox. After an export and import it applied again.
- **Cause.** The receipt was in the head's applied work, and an export held only states.
- **Fix.** The line of a reused name has the field `appliedWork`, which `import` stores in the head. A name that stays deleted has no line, so
  `RepeatedMessages` removes the messages that it has applied from their senders' lines. That follows the cut, because a target that is deleted after its
  visit is exported without the message.
- **Cost.** Such a line needs format 4 in the importing cluster. `export` holds the orders of all pending messages and the inboxes of all tombstones in memory.
- **What remains.** A tombstone has no name, by design, and every line of an export needs one. The idempotency keys and Sends of a name that stays deleted are
  therefore not exported; a backup has them. `importKeepsTheIdempotencyKeyOfADeletedName` is the expected failure.
- **Tests.** `ReusedNameExportTest`.

**Later.** No test of this entry is an expected failure any more.
