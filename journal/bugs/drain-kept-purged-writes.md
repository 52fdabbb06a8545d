# A drain kept purged writes as salvage

- **Found by** an independent test of the recovery commands, by a model.
- **Symptom.** After a purge, the owner crashed and the head was damaged. When the head had been put back, the purged values stayed under `losses/`,
  and backups copied them.
- **Cause.** A drain salvages all records of a damaged head, and afterwards erased only those of a deleted object.
- **Fix.** It also erases those that the repaired head has in its history, purged or not.
  `restore-backup` and `import` erase the salvaged writes that a purge before the backup or the export has covered.
  A drain lists its log's salvage first, so it also erases what an attempt before a restart has stored.
- **Fixed later.** The witness has the [erasure limit](../decisions/erasure-limit.md), so a drain salvages no purged write of a lost head (`DrainSalvageTest.keepsNoPurgedWrite`).
- **Cost.** `restore-backup` of single objects lists `losses/`, and reads each salvage segment. A drain makes one listing for each shard with objects.
- **Tests.** `DrainSalvageTest.keepsNoPurgedWrite`,
  `ObsoleteSalvageTest.aRecoveryErasesPurgedWritesAndCanBeRepeated`.
