# `verify` reported an inherited sender as lost

- **Found by** an independent test on real processes.
- **Symptom.** With the application of a message in the bucket, but not yet its send by an heir without a claim, `verify` exited with 1 and advised a repair.
- **Cause.** An unread send was accepted only in the epoch of the head, which an heir has not written yet.
- **Fix.** The epoch of the heir counts too, also if it has finished since the head was read.
- **Test.** `MessageAuditTest.acceptsOnlyTheUnreadSendOfAnHeir`.
