# An owner that reached no peer delayed its own recovery

- **Found by** the simulation: with large frames lost on one of three nodes, 6 of 200 seeds had a write that waited over 5 s.
- **Cause.** Such a node cannot report its resignation, so it revokes its lease itself. The writer of a revocation recovers first, and this one
  could not seal any copy. The followers stood by for 0.5 to 1 s.
- **Fix.** A follower that has the owner's heartbeats but not its messages starts at once if it has the highest rank among the followers.
- **Result.** In 200 seeds, the longest wait has a median of 3.98 s instead of 4.68 s, and a maximum of 4.33 s instead of 5.11 s. `b760fb52` had 4.55 and 4.95 s.
- **Test.** `PartialFailureScenarioTest.recoversAtOnceTheLogOfAnOwnerThatCannotReportItsResignation`.
