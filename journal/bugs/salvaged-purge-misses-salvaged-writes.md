# A salvaged purge misses the salvaged writes before it

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** A value is written, removed and purged, and the head is lost. After an `import` and `salvage --apply`, `history` prints the value.
- **Cause.** `SalvageReplay` keeps the purge's sequence, but the writes that it covers are applied at higher ones.
- **Fix.** The purge goes through the record that applied the last write that it covered.
- **Cost.** A purge erases a prefix of the history, so it also erases the versions from between the loss and the salvage, as a salvaged `purge()` does.
  `salvage --apply` therefore needs `--force` if a key was written since the loss.
- **Test.** `KeptSalvageTest.aSalvagedPurgeErasesTheWritesThatWereAppliedBeforeIt`.
