# A repeated erasure removes the salvage that a recovery has copied back

- **Found by** an independent test of the salvage commands, by a model.
- **Symptom.** A node's listing of `losses/` was delayed until `restore-backup` had ended, and `salvage` was then empty.
- **Cause.** The erasure uses the deleted epoch of a tombstone that it read before the listing. A recovery lowers that epoch.
- **Fix.** `SalvageStore.eraseDeletedWrites` reads the head again after the listing, and uses the lower epoch. A recovery copies writes under new keys after its head,
  so a listing that has a copy is followed by the recovered head. The drain's erasure had the same order, and uses the same method.
- **Cost.** One more read of the head, for an object with salvaged writes.
- **Test.** `LostHeadErasureTest.keepsSalvageThatIsRecoveredDuringARepeatedErasure`.
