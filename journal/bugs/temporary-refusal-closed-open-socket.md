# A temporary refusal of `onActivate` ended a connected client

- **Found by** a review of the code, by a model.
- **Symptom.** Status 503 or 429 made a new socket retry, but closed an open one for good at its next Send.
- **Cause.** Only the open turned the status into a delay.
- **Fix.** Both do.
- **Tests.** `TemporaryRefusalTest`.
