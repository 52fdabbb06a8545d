# Salvage repeats a write that a restore undid

- **Found by** an independent test of the salvage commands, by a model.
- **Symptom.** After a mistake, a `restore`, another write and the loss of the head and owner, `salvage --apply` refuses, and `--force` repeats the mistake.
  If no write follows the restore, no gap shows, and it is repeated without `--force`.
- **Cause.** A restore's records are in no log, and the command applies all kept writes or none.
- **Open.** No fix was tried: it needs an option that selects writes, or a restore that is logged. The [change that keeps the earlier writes](drain-drops-writes-before-restore.md)
  stays, because without it the drain dropped confirmed writes without a notice.
- **Test.** `DrainSalvageTest.appliesTheWritesAroundARestoreWithoutTheUndoneOne`, expected to fail.
