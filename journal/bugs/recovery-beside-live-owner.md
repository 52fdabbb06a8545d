# `restore-backup` and `import` created a head beside a live owner

- **Found by** an independent test of the backup commands, by a model.
- **Symptom.** The bucket lost a resident object's head. After the recovery that `backup` advised, 114 of 124 confirmed writes were gone.
- **Cause.** Both commands took an absent head for an object without an owner.
- **Fix.** Both first wait for the logs, and refuse an object with a logged write that its head lacks. An idle owner's log has no such write, so the witness now names the owner, and both also refuse while that owner's log is open. The owner then stores its head again.
- **Cost.** Beside a running cluster, both wait for two lease renewals and read the undrained logs. Beside a dead node they wait 16 s. An import takes one more GET for each object, and a release without new writes one more PUT.
- **Tests.** `ObjectRecoveryTest.createsNoHeadWhileALogHoldsWritesOfTheLostOne`, `createsNoHeadUntilTheOwnerInTheWitnessHasReleasedIt` and `createsNoHeadBesideAnOwnerWhoseLogHasNoRecordOfTheObject`.
- **What remains.** If the witness is lost too, or not stored yet, nothing in the bucket names the owner, and neither command contacts a node. A refusal beside every open log would prevent each import into a running cluster. `createsNoHeadBesideAnIdleOwnerWithoutAWitness` is the expected failure.

**Later.** No test of this entry is an expected failure any more.
