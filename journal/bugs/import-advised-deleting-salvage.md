# `import` advised a deletion that erased salvaged writes

- **Found by** an independent test of the salvage commands, by a model.
- **Symptom.** After a lost head and one read, it reported other content for the empty object, and asked for its deletion.
- **Cause.** An owner and other writes had one message. A head also goes on naming a drained log that had no tail for it, so after a crash the refusal did not end.
- **Fix.** `import` shares `HeadOwners` with `restore-backup`. It replaces a head without writes whose log is drained, and otherwise asks to wait for the release.
- **Cost.** One more read of the head for each conflict.
- **Tests.** `RecoveryWithSalvageTest.importAdvisesNoDeletionOfAnOpenedObjectWithSalvage` and `importsOverTheClaimOfADrainedLog`.
