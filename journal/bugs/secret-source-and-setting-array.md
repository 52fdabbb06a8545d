# A file's secret overrode the command line, and an array lost its items

- **Found by** an independent test, by a model.
- **Symptom.** `[secret-file]` won over `--secret` for the same key. `BLOCKED = ["ada", "bob"]` under `[setting]` became `bob`.
- **Cause.** The two options were merged whatever their sources, and each item of an array repeated its key.
- **Fix.** The option from the earlier source wins. An array in a table stops the node with a message that names its key.
- **Tests.** `NodeOptionsTest.takesASecretFromTheFirstSourceWhicheverOptionSetsIt` and `refusesAnInvalidFile`.
