# A repair deleted readable writes without `--accept-loss`

- **Found by** an independent test on real processes.
- **Symptom.** After a recovery by a release of format 4 and the loss of the head, `repair` marked the name as deleted, erased its chunk and exited with 0. By reading, it also deleted the history before a gap that preceded a snapshot.
- **Cause.** That recovery left the witness of the tombstone, so its chunks looked like remains of the deleted object. Such a witness has no revision that could tell them apart.
- **Fix.** Both cases exit with 1. With `--accept-loss` the first continues from the chunks. A witness of format 5 needs no such doubt, because every command replaces it.
- **Test.** `InstalledHeadTest.keepsTheChunksOfARecoveryThatHasLeftTheWitnessOfTheTombstone`, `RepairTest.deletesTheChunksBeforeAGapOnlyWithAnAcceptedLoss`.
