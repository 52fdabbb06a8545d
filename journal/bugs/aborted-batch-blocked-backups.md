# Backups failed after `abort-batch`

- **Found by** an independent test on real processes.
- **Symptom.** `backup` and `export` exited with 1 until each object of the batch was deleted, and `status` listed no problem.
- **Cause.** A cut treated an aborted batch like one that is still running.
- **Fix.** Those objects have never run and never will, so a cut omits them. A backup keeps its copy of a damaged object that the batch has replaced. An export that names one still fails.
- **Test.** `ResumedCreationTest.listsTheObjectsOfAnAbortedBatchUntilTheyAreImportedAgain`.
