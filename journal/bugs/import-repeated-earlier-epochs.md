# After an import, salvage repeats earlier epochs of the export

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** A lost head's log has two epochs of the object. After `import`, `salvage --apply` turns `w1;w2;` into `w1;w2;w1;w3;`.
- **Cause.** An export has no epoch table, so the import marks only the exported position's epoch as applied.
- **Attempt.** The import also marked each earlier epoch through the salvaged write whose sequence precedes the next epoch's first one.
  That [hid kept writes](second-import-hid-kept-writes.md), and was undone.
- **Fix.** An export has its epoch table (`ExportedEpochs`), from which the import marks each salvaged epoch. A write from before that table,
  or before the last epoch of an export without one, is listed as `UNKNOWN` and needs `--force`.
- **Cost.** An exported object grows by about 70 bytes, and 10 for each of up to 128 epochs, by its layout.
- **Tests.** `OldSalvageTest.doesNotRepeatAnEarlierEpochOfAnExport` and `refusesAnEarlierEpochIfTheExportHasNoEpochTable`.
