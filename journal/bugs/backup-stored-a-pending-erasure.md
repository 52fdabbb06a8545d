# A backup stored an erasure that was requested during its run

- **Found by** an independent test on real processes.
- **Symptom.** A `delete` or `purge` in the first seconds of a backup or export was stored, unfinished. A full restore or an import then erased the object, and `restore-backup OBJECT` silently took the previous generation. An object that was deleted during the first scan of the heads was missing.
- **Cause.** The held head was stored after the record of the request, and the hold was created after the first scan.
- **Fix.** See [the decision](../decisions/erasure-requests-in-cuts.md). A recovery takes the state before a pending deletion, and warns if it skips a generation.
- **Cost.** One more LIST for each `delete` and `purge`, and one for each request of an erasure, with a GET and a PUT under a hold. A command renews its hold six times more. A cut makes one more GET for each read of an object with an owner or an alarm.
- **Too many marks.** An independent test counted 258 in 10 s for a handler that purges in each write, and each node lists them all once a minute. An activation now marks one request for each hold, because the cut ends before the first.
- **What remains** is a known issue: an unmarked request, before the first renewal, after a delayed read or on an owner of 0.3.0.
- **Test.** `HoldTest.marksOnlyTheFirstRequestOfAnActivationForEachHold`, `ErasureRequestTest`, `ErasureDuringCutTest.omitsARequestAndItsMessageOnlyIfItIsMarkedAsLate`, `HoldTest.marksARequestOfAHandlerInTheFirstSecondOfTheHold`, `HoldTest.keepsTheHistoryFromBeforeAnOperatorsRequest`, `ErasureDuringCutTest.includesAnObjectThatIsErasedBeforeItsHeadIsFirstRead`.
