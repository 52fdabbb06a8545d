# Short-lived objects that answer a long-lived one made backups fail

- **Found by** an independent test of the consistent cut, by a model. The previous release fails too.
- **Symptom.** Twice a second an object sent to a new one, which answered after 1.5 s and deleted itself. `backup` and `export` exited with 1 after 12 rounds.
- **Cause.** A tombstone requires the application of its answer. The long-lived object's records up to that include deliveries to later objects, which
  are tombstones when `CutExtension` reads them. Each round advances by one lifetime, and never reaches the present.
- **At first not fixed.** Raising the long-lived object to its latest position, and reading its counterparts at once, could end the rounds. That changes every
  backup beside deletions, and was not tried for lack of time to test it.
- **Test.** `ErasureDuringCutTest.findsACutWhileShortLivedTargetsWithOverlappingLifetimesAnswer`, expected to fail.

**Fixed later,** in 7d709c31, by [holds](../../docs/internals/protocol.md#consistent-cuts). That test now passes.
