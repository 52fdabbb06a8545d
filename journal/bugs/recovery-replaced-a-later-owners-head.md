# A recovery replaced the damaged head of a running owner

- **Found by** an independent test of the operator commands, by a model.
- **Symptom.** An object had moved to a node that only read it. After damage to its head and a crash of the previous owner,
  `restore-backup` succeeded, and the object lost writes that its owner went on confirming.
- **Cause.** A salvaged last write counted as proof that the owner had ended, although a later claim need not write.
- **Fix.** The recovery also requires that the witness has no later epoch. If the witness is missing or damaged, it requires that no log is open. A claim whose witness is not stored yet is not seen.
- **Cost.** If the later owner has also ended, the damaged head must be put back or deleted with `--force`.
- **Tests.** `RecoveryWithSalvageTest.keepsADamagedHeadThatWasClaimedAfterItsSalvagedWrites` and `keepsADamagedHeadWithoutAWitnessWhileALogIsOpen`.
