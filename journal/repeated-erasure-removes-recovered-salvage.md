# A repeated erasure removes the salvage that a recovery has copied back

- **Found by** an independent test of the salvage commands, by a model.
- **Symptom.** A node's listing of `losses/` was delayed until `restore-backup` had ended, and `salvage` was then empty.
- **Cause.** The erasure uses the deleted epoch of a tombstone that it read before the listing. A recovery lowers that epoch.
- **Open.** No fix was tried. The head would have to be read after the listing.
- **Test.** `LostHeadErasureTest.keepsSalvageThatIsRecoveredDuringARepeatedErasure`, expected to fail.
