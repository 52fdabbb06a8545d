# A repeat applied again after the forced deletion of a damaged object

- **Found by** an audit of the fault model.
- **Symptom.** The keys and Sends of an unreadable chunk or snapshot were missing from the tombstone, so their repeats applied to the next object of the name.
- **Cause.** The deletion only logged what it skipped. The case was listed as impossible, although the deletion sees it.
- **Fix.** It reads the chunks in place of a damaged snapshot. For the rest it stores the time of the last unreadable record, and work that may have been sent before it gets `deduplication_expired`. Refusing every unknown key for 24 hours was rejected: a Send states its age, and a request its `Idempotency-Time`, which is trusted within a minute. A message has neither, and refusing it would lose it or block its sender. A lost head has no time before the deletion, so the name would refuse every key without a time for a day, for writes that the operator has given up.
- **Cost.** Until 24 hours after that record, the name refuses keys without `Idempotency-Time`.
- **Test.** `RepeatAfterDeletionTest.refusesTheWorkThatADamagedChunkMayHaveApplied`.
