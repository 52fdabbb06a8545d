# A reused key was retryable for 24 hours

- **Found by** an independent test, by a model.
- **Symptom.** After a deferred request was interrupted, another body under its key got `outcome_unknown` instead of 422.
- **Cause.** The marker of a deferred request is empty, so there was nothing to compare.
- **Fix.** A third entry has the request's fingerprint. It cannot be in the marker, which earlier releases would take for the answer.
- **Cost.** One more deduplication entry for each keyed request that writes before it answers.
- **Tests.** `DeferredKeyTest.refusesAnotherRequestUnderTheKeyOfAnInterruptedOne`.
