# The documented recovery of an existing object began with its deletion

- **Found by** an audit of the fault model, and an independent test.
- **Symptom.** That deletion made connected browsers erase their stored writes. The backup that the steps made before it became the latest copy, so the recovery returned the unwanted object. By reading, a recovery over a lost head also deleted a later snapshot whose records were purged.
- **Cause.** A recovery could not replace an object with writes.
- **Fix.** `restore-backup --replace` replaces a released object with one CAS (an idle claim lasts an hour, so it asks the owner for the release through `--admin-url`), and keeps its later writes as salvage. Clients get `history_diverged`, and hold their writes. The other case is refused. A mistaken deletion still erases what browsers have stored: until the recovery it equals a final one, which must erase at once.
- **Test.** `InstalledHeadTest`, `ReplacementTest`, `RecoveryBatchTest`.
