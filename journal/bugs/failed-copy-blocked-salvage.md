# A failed or second copy blocked the salvage of later writes

- **Found by** an independent test of the object API, by a model.
- **Symptom.** An unchanged object kept its salvaged writes for the operator, if they began with a keyed `copyFrom` whose continuation
  had failed, or had two copies of over 8 MiB together.
- **Cause.** Both looked like a copy that was lost in part: the stored refusal lies between the pieces and the rollback, and a delivery
  ended after 8 MiB, inside the second copy.
- **Fix.** The record before a rollback belongs to its copy, and a delivery ends before a copy that does not fit.
- **Cost.** A full delivery is decoded once more.
- **Tests.** `CopyAtomicityTest.salvagesTheWritesAfterAFailedCopyWithAKey`, `salvagesTwoCopiesThatTogetherExceedOneDelivery`.
