# Salvage repeated the writes of a script's alarm that awaits

- **Found by** an independent test on real processes.
- **Symptom.** The alarm had fired again, and `salvage --apply` applied its other transactions.
- **Cause.** Only the transaction that removes or replaces the alarm has a mark.
- **Fix.** Writes of the system principal without an identity stay kept if their epoch has such a run. `--force` with `--position` applies one.
- **Cost.** A timer's write in that epoch needs the operator too.
- **Test.** `ScriptSalvageTest`.
