# A continuation that exceeded the handler timeout ran again

- **Found by** an independent test of the core, by a model.
- **Symptom.** One GET ran a slow continuation 17 times, or quarantined its object if the continuation never returned. A keyed POST got
  `outcome_unknown` instead of `handler_timeout`.
- **Cause.** The repetition of an abandoned turn fails a call when that call starts again. A continuation never does, because its instance is
  discarded, so the read restarted instead.
- **Fix.** A continuation of a discarded instance answers its request with the refusal of the abandoned call, and stores it under the key.
- **Test.** `BatchTimeoutTest.failsTheRequestOfAContinuationThatBlocked`.
