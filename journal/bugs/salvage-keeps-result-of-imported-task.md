# The salvaged result of an imported task was only kept

- **Found by** an independent test of the salvage commands, by a model.
- **Symptom.** An export has a pending task, whose result is the first write of the next epoch and is lost. After the import, `salvage --apply` refuses.
  `--force` applies the other writes, and exits with 1.
- **Cause.** An imported history has no surviving sequence for an epoch after the export's, so the result seems to follow a gap.
- **Fix.** The exported position, which the import's last record has as its origin, counts as the surviving one for later epochs.
- **Cost.** A read of an imported history if a kept write removes an outbox entry. Once a purge or a retention has removed the import's records, the result is only kept.
- **Test.** `SalvagedTaskResultTest.appliesTheResultOfAnImportedTaskFromTheNextEpoch`.
