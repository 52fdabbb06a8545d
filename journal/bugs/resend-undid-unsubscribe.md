# A resend restored a subscription that `onResume` had ended

- **Found by** an independent test of the client libraries, by a model.
- **Symptom.** After a failover, clients received keys that were written after `onResume` had unsubscribed them.
- **Cause.** A message that changes its connection logs the whole state. The resend restored that state after `onResume` had run.
- **Fix.** The logged state is restored before `onResume`, and a resend never changes a connection.
- **Cost.** A resumption decodes the client's unconfirmed outcomes.
- **Test.** `ResumptionTest.doesNotRestoreASubscriptionThatOnResumeHasEnded`.
