# An old or resumed queue was held although the object knew its outcome

- **Found by** a model, as the limit of [an earlier fix](expired-tab-holds-applied-write.md).
- **Symptom.** Behind an expired queue, an applied write whose Confirm was lost was held as `unknown`, if it was 13 hours old or came from a
  `resume` string. A resend would apply it twice.
- **Cause.** The client judged by the time of the first Send. That cannot show whether the object still knows an older queue, nor whether
  another client has sent a resumed one.
- **Fix.** At an expiry, the client tries each such queue of the batch with a `resendAgeMillis` above 12 hours, so it gets a Welcome only if the
  object knows the client id. Such a queue has not waited for the expired one, and is completed. The rest of the batch is then held in one step,
  so neither a crash nor a `held` listener sees a part of it. No frame has changed.
- **Cost.** One connection for each such queue, and a second for each that is completed. The `held` event comes after them, and own writes of the batch
  that are made meanwhile are held as `refused` too.
- **Tests.** `offline-store.test.ts`, "confirms an applied write of over 12 hours ago that is stored behind an expired one" and the next.
