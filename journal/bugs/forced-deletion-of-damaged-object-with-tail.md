# A forced deletion failed once on a damaged object

- **Found by** reading, in an independent test of the operator's tools, by a model. A simulation reproduced it.
- **Symptom.** An object had a damaged chunk, and writes in the log of its dead owner. `delete --force` failed with `corrupt_data`.
- **Cause.** To keep the applied work of the tail, the deletion activated the object, and reported that failure.
- **Fix.** The failed activation leaves the tail in an unowned head, so the deletion reads the head again and replaces it.
- **Cost.** None.
- **Test.** `ForcedDeletionTest.deletesADamagedObjectWithATail`.
