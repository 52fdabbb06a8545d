# No command ended a lost head under an idle owner

- **Found by** the reference model.
- **Symptom.** `export` and `backup` failed and advised `repair`, which refused until the claim expired, by default after an hour.
- **Cause.** An owner notices the damage only when it writes the head.
- **Fix.** `tenure release` makes it write the head, and the refusal names that command.
- **Test.** `ReferenceModelTest`, `ObjectCommandScenarioTest`.
