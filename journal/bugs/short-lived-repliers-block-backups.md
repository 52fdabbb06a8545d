# Short-lived objects that answer a long-lived one make backups fail (open)

- **Found by** an independent test of the consistent cut, by a model. The previous release fails too.
- **Symptom.** Twice a second an object sent to a new one, which answered after 1.5 s and deleted itself. `backup` and `export` exited with 1 after 12 rounds.
- **Cause.** A tombstone requires the application of its answer. The long-lived object's records up to that include deliveries to later objects, which
  are tombstones when `CutExtension` reads them. Each round advances by one lifetime, and never reaches the present.
- **Not fixed.** Raising the long-lived object to its latest position, and reading its counterparts at once, could end the rounds. That changes every
  backup beside deletions, and was not tried for lack of time to test it.
- **Test.** `ErasureDuringCutTest.findsACutWhileShortLivedTargetsWithOverlappingLifetimesAnswer`, expected to fail.

**Later.** No test of this entry is an expected failure any more.
