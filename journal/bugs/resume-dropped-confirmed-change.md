# A confirmed change of a connection was lost if `onResume` changed it too

- **Found by** an independent test of the client libraries, by a model.
- **Symptom.** A `setAttachment` was confirmed after a failover, and the connection had the earlier attachment.
- **Cause.** The resend restored the logged state only if its revision was higher, and `onResume` had raised the revision of the earlier state.
- **Fix.** States are ordered by their positions in the history, and the latest is restored before `onResume`.
- **Cost.** None.
- **Test.** `ResumptionTest.keepsTheChangeOfAnUnansweredMessageIfOnResumeChangesTheConnection`.
