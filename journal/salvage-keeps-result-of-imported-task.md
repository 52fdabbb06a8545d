# The salvaged result of an imported task is only kept

- **Found by** an independent test of the salvage commands, by a model.
- **Symptom.** An export has a pending task, whose result is the first write of the next epoch and is lost. After the import, `salvage --apply` refuses.
  `--force` applies the other writes, and exits with 1.
- **Cause.** An imported history has no surviving sequence for an epoch after the export's, so the result seems to follow a gap.
- **Open.** No fix was tried. Taking the export's sequence would mark the lower sequences of that epoch as applied, which is wrong if it did not continue the export.
  The [refusal](salvage-skipped-task-result-without-gap.md) stays, because without it a confirmed result was skipped and listed as applied.
- **Test.** `SalvagedTaskResultTest.appliesTheResultOfAnImportedTaskFromTheNextEpoch`, expected to fail.
