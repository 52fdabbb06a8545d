# Salvage skipped the migration of a restore

- **Found by** an independent test on real processes.
- **Symptom.** `salvage --apply --force` replayed a restore to schema 1 without its migration, so unmigrated data had schema 2.
- **Cause.** Any migration since the loss made every lost one a repeat.
- **Fix.** A migration that follows a replayed restore is no repeat.
- **Test.** `SalvageEditTest.takesTheMigrationAfterALostRestoreForNoRepeat`.
