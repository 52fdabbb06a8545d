# A crashing continuation was never quarantined

- **Found by** an independent test of the quarantine, by a model.
- **Symptom.** A GET or an alarm chained two calls, and the second continuation ended the process. Three nodes crashed 14 times in 40 s, without a quarantine.
- **Cause.** All continuations of an object had one fingerprint, so the harmless one cleared the attempts of the other.
- **Fix.** Each continuation also has a fingerprint from the work that attached it and its index there. The shared one stays, for crashes in different continuations.
- **Cost.** A handler that attaches a continuation hashes its input once.
- **Limit.** By reading, a chain is not recognized if its input or its length differs in each attempt and other continuations finish in between.
- **Test.** `QuarantineScopeTest.quarantinesARequestWhoseContinuationCrashesTheNode`.
