# Salvage applied a write that a second recovery had brought back

- **Found by** an independent test on real processes.
- **Symptom.** After two recoveries, each followed by `salvage --apply`, a write was there twice.
- **Cause.** The lost record was itself a replay, and its origin was looked up only in the marks of earlier salvage.
- **Fix.** `LostWrites` also looks it up in the history's epoch table.
- **Test.** `InstalledHeadTest`, `SalvageEditTest`.
