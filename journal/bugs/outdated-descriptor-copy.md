# A restore took an outdated copy of `backup.json` for the latest

- **Found by** a test of a rollback and a second upgrade on real processes, by a model.
- **Symptom.** The previous release added generations 2 and 3 to a backup, and `backup.json` was lost. `restore-backup` restored
  generation 1, with objects that had since been deleted, and exited with 0.
- **Cause.** That release does not maintain the copy under `descriptors/`.
- **Fix.** If a catalog is later than the copy, the command exits with 1 unless `--generation` is given.
- **Cost.** The catalog of a run that failed just before its CAS also needs that option.
- **No fault.** In the same run, the previous release deleted, purged, recovered and imported objects whose witnesses it left behind, on disks whose
  claims it left behind. Neither release then reported a loss or damage, or refused a start or a request.
- **Test.** `BackupCommandsTest.restoresAnOutdatedCopyOfTheDescriptorOnlyByItsGeneration`.
