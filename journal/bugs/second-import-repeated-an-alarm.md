# Forced salvage after a second import repeated an alarm

- **Found by** the reference model: an import, a lost head, the same import again, and `salvage --apply --force`.
- **Cause.** An import's records were recognized by their principal, but an export stores answers under their users' principals. An import that ended with one was salvaged, and its replay set the alarm again.
- **Wrong guess.** That every import's records are salvaged. Two tests with only the import's principal passed.
- **Fix.** Every record of an import's epoch counts as part of the import.
- **Test.** `RepeatedImportTest`. The model's seed was not replayed, because other changes had redrawn it.
