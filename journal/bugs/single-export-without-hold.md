# The export of one object succeeded with an empty file

- **Found by** an independent test on real processes.
- **Symptom.** Without a hold, `export TYPE/NAME` exited with 0 and no line if the object was deleted during the wait for its log. By reading, `--at` did the same. With a hold, a named object that was deleted early in the run was reported as deleted.
- **Cause.** The three paths for one object checked neither the hold nor the deletion, and the existence of a named object was read past the hold.
- **Fix.** They share `ConsistentCut.visitSingleObject`, which takes the hold and reports a deletion. Existence is checked on the object that the cut reads.
- **Test.** `ErasureDuringCutTest.includesOrReportsASingleObjectThatIsDeletedDuringTheWaitForItsLog`.
