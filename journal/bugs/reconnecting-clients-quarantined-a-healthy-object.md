# Kills during a reconnection quarantined a healthy object

- **Found by** an independent test of [the fingerprints of origins](harmless-work-cleared-crash-counts.md), by a model. No release had the bug.
- **Symptom.** The owner of an object with 700 sockets, each with its own query, was killed five times while they reconnected. The object answered `quarantined`.
- **Cause.** Each kill marked up to 256 origins, and a finished batch cleared only its own. Among hundreds, one was interrupted three times without finishing.
- **Fix.** A crash counts against a sender only if the batch had no other sender.
- **Test.** `CrashOriginTest.doesNotQuarantineAnObjectWhoseReconnectionsAreInterrupted`.
