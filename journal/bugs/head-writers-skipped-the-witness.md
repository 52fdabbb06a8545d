# A release and a schema rollback skipped the checks of a claim

- **Found by** an independent design review, by reading.
- **Symptom.** A slow schema rollback succeeded on a head that the bucket had rolled back, and hid the skipped epoch. An heir released a head whose epoch the witness lacked.
- **Cause.** Four writers replaced a dead owner's head, each with its own checks, and the witness judged only heads with an owner.
- **Fix.** `HeadReplacer` does it for all four, and the witness judges every live head. An activation also no longer continues after its incarnation has ended during an heir's load.
- **Also found.** The release was nearly unreachable: an heir that could not host an object sent the request to a node that sent it back, until the heir had finished.
- **Cost.** An heir's release waits for its witness.
- **Tests.** `SchemaRollbackTest.hidesNoEpochThatTheBucketHasRolledBackUnderTheRestore` and `heirReleasesAHeadOnlyOnceTheWitnessHasItsEpoch`.
