# A damaged head and a crash lost writes without a record

- **Found by** an independent test of the fixes for lost heads, by a model.
- **Symptom.** No loss was declared. The only repair was `delete --force` and `restore-backup`, which dropped writes that were intact in the log.
- **Cause.** A drain retried an unreadable head forever, and salvaged only for a missing one.
- **Fix.** After three consecutive checks that find a wrong checksum, the drain reports and salvages the object's records. It stays
  blocked, so that a head that is put back gets its tail. `restore-backup` replaces a damaged head whose last known writes are salvaged.
- **Cost.** The report remains if the head is put back or a later owner rewrites it.
- **Tests.** `ReplacedHeadTest.drainSalvagesTheWritesOfADamagedHeadAndKeepsItsTail` and `RecoveryWithSalvageTest`.
