# An application's `limit_exceeded` blocked its sender's outbox

- **Found by** an independent test of the object API, by a model.
- **Symptom.** A message that `onDelivery` refused with the code `limit_exceeded` was retried without end. Later messages and the sender's erasure waited.
- **Cause.** `Refusal` told the host's refusals from the application's by their code.
- **Fix.** It tests the exception's class.
- **Cost.** None.
- **Test.** `RefusalTest.dropsAMessageThatTheApplicationRefusesWithACodeOfTheHost`.
