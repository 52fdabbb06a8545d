# A purge at the exported position erased an imported object's later salvaged writes

- **Found by** an independent test of imports and recoveries, by a model.
- **Symptom.** A head was lost after an export and two more writes. After `import` and a purge before the exported position, `salvage --apply` found no writes.
- **Cause.** The start of an imported history has the import's epoch, so that limit covered all earlier epochs.
- **Fix.** The limit has the epoch that the operator named, or else the lowest.
  At first it always had the lowest. An independent test showed that the purge then left an earlier salvaged write.
- **Cost.** Without an epoch from before the import, that purge leaves unapplied salvaged writes, even earlier ones. A purge by time or at a later position erases them.
- **Test.** `DrainSalvageTest.keepsTheSalvageOfAnImportedObjectAfterAPurgeAtTheExportedPosition` and `erasesTheEarlierSalvageOfAnImportedObjectInAPurgeAtTheExportedPosition`.
