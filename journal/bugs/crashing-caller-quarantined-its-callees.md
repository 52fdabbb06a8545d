# A crashing caller quarantined its healthy callees

- **Found by** an independent test of [the fingerprints of origins](harmless-work-cleared-crash-counts.md), by a model. No release had the bug.
- **Symptom.** A retried GET called 20 slow, healthy objects with the time as the payload, and then ended the process. Up to all 20 answered `quarantined`.
- **Cause.** A call's fingerprint of its origin hashed only the caller, so three different interrupted calls counted as one.
- **Fix.** A call has no such fingerprint any more.
- **Cost.** A crashing call whose payload changes was not quarantined, until [such crashes got a count of their own](../decisions/varying-crashes.md).
- **Limit.** By reading, a slow callee can still be quarantined if the payload is constant.
- **Test.** `CrashOriginTest.doesNotQuarantineACalleeWhoseDifferentCallsAreInterrupted`.
