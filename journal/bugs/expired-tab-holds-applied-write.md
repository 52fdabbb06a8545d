# An expired tab made another tab's applied write `unknown`

- **Found by** an independent test of the client libraries, by a model, in an unreleased change.
- **Symptom.** One tab's write was 13 hours old. Another's had just been applied, and its Confirm was lost. The next tab held both as
  `unknown`, and a resend applied the second twice.
- **Cause.** `deduplication_expired` held [the whole batch](writes-behind-an-expired-queue.md).
- **Fix.** A later queue whose oldest write was sent within 12 hours stays pending. It was sent, so it did not wait for the expired one.
  Older and resumed queues are [probed](known-queue-held-behind-an-expired-one.md).
- **Test.** `offline-store.test.ts`, "confirms another tab's applied write that is stored behind an expired one".
