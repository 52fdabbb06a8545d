# A node repeated a keyed request across a deletion

- **Found by** an independent test of the object API, by a model.
- **Symptom.** A request with an `Idempotency-Key` that waited for a call applied twice beside a deletion, and over 60 times if its own handler deleted the object. Its client had sent it once.
- **Cause.** A deletion ended open requests as "interrupted". The gateway repeats such a request if it has a key, and the next object of the name did not know the key.
- **Fix.** A deletion ends a request that has had side effects with `outcome_unknown`, which is final. This needs no new format.
- **Cost.** None.
- **Test.** `RepeatAfterDeletionTest.reportsAnUnknownOutcomeForADeferredRequestThatADeletionEnds`.
