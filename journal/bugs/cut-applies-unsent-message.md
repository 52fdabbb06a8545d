# A cut applied a message that it had not sent

- **Found by** an independent test of the backup commands, by a model.
- **Symptom.** With the receiver's clock 2 s behind, and a purge of the sender after its copy, `backup` exited with 0 and the message was applied but never sent.
- **Cause.** The check read the earliest state that the purge had left, instead of the one that had been copied.
- **Fix.** The copied state's inbox and outbox are kept in memory if the object has recent messages. If they do not show the cause and the records are erased, the object is copied again in its earliest remaining state.
- **Cost.** One more wait for the logs in that case.
- **Tests.** `ErasureDuringCutTest.includesASenderThatIsErasedBetweenItsVisitAndItsCheck`.
