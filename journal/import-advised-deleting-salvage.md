# `import` advised a deletion that erased salvaged writes

- **Found by** an independent test of the salvage commands, by a model.
- **Symptom.** After a lost head and one read, it reported other content for the empty object, and asked for its deletion.
- **Cause.** An owner and other writes had one message.
- **Fix.** For an opened object with salvage it asks to wait for the release.
- **Cost.** None.
- **Open.** It still refuses a head that names a drained log. No fix was tried.
- **Tests.** `RecoveryWithSalvageTest.importAdvisesNoDeletionOfAnOpenedObjectWithSalvage`. `importsOverTheClaimOfADrainedLog` is expected to fail.
