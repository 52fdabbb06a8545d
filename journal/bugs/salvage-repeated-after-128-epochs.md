# Salvage repeated writes that were older than the epoch table

- **Found by** an independent test of the recovery commands, by a model.
- **Symptom.** After 128 further epochs, salvaged writes that the history had were listed as `KEPT`, and `salvage --apply` applied them again.
- **Cause.** Both commands took a position that is older than the epoch table for a lost one.
- **Fix.** They look it up in the history's index. If a retention has removed that part, the start of the history and the loss entries decide.
  `restore-backup` erases the salvaged writes that the recovered history has, because a loss entry names only its last epoch.
- **Cost.** One chunk is read for each salvaged epoch that is older than the table.
- **Tests.** `OldSalvageTest.doesNotRepeatAWriteThatIsOlderThanTheEpochTable`, `ObsoleteSalvageTest.listsAWriteThatIsOlderThanTheEpochTableAsApplied`.
