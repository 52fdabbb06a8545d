# `export --at` lost a message whose sender was deleted during the run

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** The command read the target, the target applied a pending message, and the sender was erased before the command read it.
  The export had neither the message nor its application, and exited with 0.
- **Cause.** [The check of deleted senders](export-at-time-lost-message-of-deleted-sender.md) covered only the targets that had later records at their first read.
- **Fix.** It lists the objects again after all visits, which also finds a target that the message has created.
- **Cost.** Once any object is deleted or a sender has purged, `--at` and a cut with an incomplete log read every head once more.
- **Test.** `ErasureDuringCutTest.reportsASenderThatIsDeletedAfterTheVisitOfItsTarget`.
