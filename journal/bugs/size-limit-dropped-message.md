# The host's `too_large` dropped a message or a task result

- **Found by** a review of the code, and confirmed by an independent test of the object API, both by models.
- **Symptom.** `onDelivery` and `onTaskResult` appended to a value of 8 MiB. Both inputs were dropped, although the application had refused neither.
- **Cause.** Every `RefusedException` without the code `limit_exceeded` counted as the application's decision.
- **Fix.** A refusal that the host throws is never deliberate, so the input is retried.
- **Cost.** A message that always exceeds a limit holds up the later ones, like any that fails. A handler can catch the exception to drop it.
- **Test.** `RefusalTest.keepsAMessageWhoseHandlerExceedsASizeLimit`.
