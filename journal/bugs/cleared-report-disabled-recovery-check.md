# Clearing the loss reports let a recovery drop confirmed writes

- **Found by** an independent test of imports and recoveries, by a model.
- **Symptom.** After `losses --clear-reported`, [a recovery beside a log that waited for its disks](recovery-before-late-drain-dropped-tail.md) dropped its writes again.
- **Cause.** A node's report is the recovery's only evidence of a lost head whose name was opened.
- **Fix.** While any log is incomplete, the command keeps the reports of nodes and exits with 1.
- **Cost.** If a node has reported a loss, the command reads the logs, and waits for those of running nodes.
- **Test.** `ReportedLossStatusTest.keepsANodeReportWhileALogIsIncomplete`.
