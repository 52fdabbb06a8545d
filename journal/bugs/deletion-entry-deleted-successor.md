# A deletion's wake-up entry deleted the successor of a lost tombstone

- **Found by** an independent test of the salvage commands, by a model.
- **Symptom.** The name was written within 10 s of its deletion, after the tombstone's loss. A second tombstone replaced that head, and its owner went on confirming writes.
- **Cause.** The entry named only a revision, and a claim over a missing head repeats the revisions.
- **Fix.** The key also has the epoch, and a head above it is left alone. Earlier releases ignore that part.
- **Cost.** None.
- **Test.** `LostHeadErasureTest.keepsTheSuccessorOfALostTombstone`.
