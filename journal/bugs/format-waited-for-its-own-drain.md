# Format 5 waited for a drain that waited for format 5

- **Found by** an independent test on real processes.
- **Symptom.** If the log of a crashed node of format 4 needed salvage or `repair --log`, format 5 could never be enabled, so no deletion, import or repair worked in the cluster.
- **Cause.** Every key under `members/` counted as a node that lacks the format, and a drain deletes that key last.
- **Fix.** A member whose lease is revoked does not count. That incarnation never serves again, and its successor passes the gate like any other.
- **Cost.** A waiting erasure can enable the format from the revocation of the last earlier node on, and no longer only after its drain. `enable-format` still refuses while a node is down.
- **Test.** `EnableFormatCommandTest.waitsForAnEarlierReleaseOnlyUntilItsLeaseIsRevoked`.
- **Still open.** A node that must salvage writes cannot finish its shutdown while an earlier release runs (`DrainSalvageTest`). Format 4 has no key for them. Ending the log unreleased would only rename the exit code: the writes would still be in an undrained log, which a clean shutdown promises not to leave. It was not built.
