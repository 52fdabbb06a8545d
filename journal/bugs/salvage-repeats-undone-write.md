# Salvage repeats a write that a restore undid

- **Found by** an independent test of the salvage commands, by a model.
- **Symptom.** After a mistake, a `restore`, another write and the loss of the head and owner, `salvage --apply` refuses, and `--force` repeats the mistake.
  If no write follows the restore, no gap shows, and it is repeated without `--force`.
- **Cause.** A restore's records are in no log, and the command applies all kept writes or none.
- **Fixed later.** [`repair`](../decisions/damaged-objects.md) keeps a restore that the remaining head has, and otherwise needs `--accept-loss` and stops before it; `salvage --position` [selects](../decisions/salvage-rules.md) writes.
- **Test.** Now `DrainSalvageTest.repairsTheWritesAroundARestoreWithoutTheUndoneOne` and `stopsBeforeALostRestoreAndKeepsTheLaterWrite`.
