# A replacement that failed reported a loss

- **Found by** an independent test on real processes.
- **Symptom.** After `restore-backup --replace` had lost its CAS, `losses` and `status` said that writes of the intact object were missing.
- **Cause.** The report preceded the CAS, which is right only for a damaged head.
- **Fix.** For an intact head it follows the CAS, also one whose answer was lost.
- **Rejected.** Deleting the report after a conflict: the key may hold a node's true report, and a killed command would leave it.
- **Cost.** A command that is killed between both writes stores no report. The head still declares the loss to clients, and `salvage` lists the writes.
- **Test.** `ReplacedHistoryTest.reportsALossOnlyAfterTheHeadIsReplaced`.
