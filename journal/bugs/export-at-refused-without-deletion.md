# `export --at` exited with 1 although nothing was deleted

- **Found by** an independent test of the fixes for exports, by a model. No release had the bug.
- **Symptom.** It failed for damage after the selected time. In a restored cluster, an export of named objects called a live sender deleted.
- **Cause.** The [check of restored tombstones](restored-cluster-export-missed-deleted-sender.md) took the `deletedEpoch` that every new or unread head has for a deletion.
- **Fix.** That value starts no check, and a sender that the export has not read is not reported.
- **Cost.** A restored head does not show whether its value is a deletion. A restored cluster therefore always gets the check, as one with deletions does, and the check reports later damage.
- **Tests.** `ErasureDuringCutTest.listsTheHeadsOnceForAGivenTimeIfNothingWasErased` and `ReusedNameExportTest.exportOfARestoredClusterDoesNotReportALiveSenderThatIsNotNamed`.
