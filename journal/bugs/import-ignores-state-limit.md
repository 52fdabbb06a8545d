# `import` refused a legal export

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** With `--max-object-state 1GiB`, an export with a board of 544 MB could not be imported.
- **Cause.** `import` applied the default limit, because it cannot know the nodes'.
- **Fix.** It leaves that limit to the nodes, which refuse only the writes that grow such an object.
- **Cost.** An object above the limit of the nodes is now imported.
- **Tests.** `LargeImportTest`, a long test.
