# Salvage skipped a restore as a repeated migration

- **Found by** an independent test on real processes.
- **Symptom.** `salvage --apply` listed it as applied, and so brought back the writes that it had undone. No release had this.
- **Cause.** A restore also writes the mark of a migration.
- **Fix.** Only records of the system principal count as the runs of those hooks.
- **Test.** `SalvageEditTest`.
