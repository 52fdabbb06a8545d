# The test kit lost a 429 or 503 of `onOpen`

- **Found by** an independent test of the clients, by a model, in an unreleased change.
- **Symptom.** `connect()` retried for five simulated minutes, and threw a timeout without the refusal's code.
- **Cause.** Such a refusal had become retryable, and the kit waited only for a Welcome or a final error.
- **Fix.** Any Close before the first Welcome ends the kit's session, and `connect()` throws its code.
- **Test.** `CallFailureTest.throwsFinalAndTemporaryRefusalsOfOnOpen`.
