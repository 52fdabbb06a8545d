# A temporary refusal from `onOpen` was final

- **Found by** a model, beside [the same mistake for access rules](rule-refusal-status.md).
- **Symptom.** A `RefusedException` with status 503 from `onOpen` closed a client for good.
- **Cause.** A Close frame has no status, and an application's error had no retry delay.
- **Fix.** With status 429 or 503, the Close keeps the application's code and has a retry delay.
- **Cost.** Such a client keeps connecting, with its backoff.
- **Test.** `RefusalTest.closesRetryablyIfOnOpenRefusesWithStatus503`.
