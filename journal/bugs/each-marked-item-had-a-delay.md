# Each item of an interrupted batch had its own delay

- **Found by** an independent test of the quarantine, by a model. No release had the bug.
- **Symptom.** After a crash during a probation, an object with 64 busy clients applied 4 writes a second for a minute.
- **Cause.** [Marked items](harmless-work-cleared-crash-counts.md) run in batches of their own, and each batch drew a start delay of up to 500 ms.
- **Fix.** The items that would have formed one batch share one delay.
- **Test.** `CrashOriginTest.delaysTheItemsOfAnInterruptedBatchOnlyOnce`.
