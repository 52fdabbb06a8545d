# An import dropped the writes of a returning disk

- **Found by** an independent test of imports over drained logs, by a model. No release had the bug.
- **Symptom.** An object's only write was in a log with a declared loss. `import` replaced the object, and the returning disks' write was neither applied nor listed.
- **Cause.** `import` took every drained log for complete, and marked the replaced epoch as deleted.
- **Fix.** It refuses a head whose log has a possible loss.
- **Test.** `RecoveryWithSalvageTest.refusesAnImportOverTheClaimOfALogWithAPossibleLoss`.
