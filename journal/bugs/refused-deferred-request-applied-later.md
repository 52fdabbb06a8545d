# A keyed request that was refused applied on its repeat

- **Found by** an independent test of the object API, by a model.
- **Symptom.** A request answered with `copyFrom(...).respondWith(...)` got `not_empty` and the outcome `refused`. After the state changed, its repeat applied.
- **Cause.** A host error was stored only after side effects, and neither such a copy nor a read of the history is one.
- **Fix.** An operation's error that is not retryable is stored as the request's answer.
- **Cost.** One record.
- **Test.** `RefusalTest.repeatsTheFinalErrorOfADeferredRequestWithoutSideEffects`.
