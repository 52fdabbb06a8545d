# `restore-backup --replace` dropped writes that only the state had

- **Found by** an independent test on real processes.
- **Symptom.** After a retention or a purge it exited with 0, and salvaged nothing.
- **Cause.** Salvage keeps records, and only a damaged head was checked for a later snapshot.
- **Fix.** It refuses without `--accept-loss` if the history starts after the backup, or at another import.
- **Test.** `InstalledHeadTest`.
