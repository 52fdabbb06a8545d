# Salvage erased newer SQL rows, and refused pages that fitted

- **Found by** an independent test on real processes.
- **Symptom.** `salvage --apply` without `--force` applied a lost `deleteAll()` or `deleteObject()` over rows that were confirmed after the loss. It also refused every lost SQL write, even to an unchanged database, as after a recovery from a backup.
- **Cause.** The conflict index did not know `Overwrite`, which is all that a write to existing pages logs. The refusal assumed that the object had been offered the write, which only a returning disk does.
- **Fix.** `Overwrite` counts as a change. `DatabaseChanges` permits a page if the database has exactly the lost writes before it.
- **Test.** `ScriptSalvageTest`.
