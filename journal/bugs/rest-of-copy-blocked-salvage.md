# The rest of an exported copy blocked salvage

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** A log's floor was inside a large copy when the head was lost. After the import of a later export, `salvage --apply` failed with
  `not_found`, also with `--force`, and no command applied the writes after the export.
- **Cause.** `SalvagedCopies` read the leading pieces of every salvaged copy from the history, also of one that was applied or purged.
- **Fix.** Missing pieces refuse the command only if a record of their copy is still kept.
- **Cost.** That refusal now releases the object, as a conflict does.
- **Tests.** `OldSalvageTest.appliesAWriteThatFollowsTheRestOfAnExportedCopy` and `refusesTheRestOfACopyThatIsNotExported`.
