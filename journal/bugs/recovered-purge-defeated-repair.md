# A repair ignored the intact history of an object that was recovered after a purge

- **Found by** an independent test on real processes.
- **Symptom.** `repair` reported missing writes although every chunk was intact, and `--accept-loss` emptied the object.
- **Cause.** A recovered head keeps the erasure limit of the tombstone, whose purges cover the recovered records.
- **Fix.** A repair ignores the purges that the deleted epoch includes. Those could hide a later purge of the recovered history, so it also honors each completed purge that the history itself records.
- **Test.** `InstalledHeadTest.repairsAnObjectThatWasRecoveredAfterAPurge` and `bringsBackNothingThatWasPurgedAfterARecovery`.
