# A secret with a double quote was printed

- **Found by** an independent test, by a model.
- **Symptom.** Each start printed `Unbalanced quotes` with the whole secret. An invalid `--trace-endpoint`, `--public-url` or `--endpoint` was echoed with its password.
- **Cause.** picocli interprets quotes in map options, and its own URI converter quotes its input.
- **Fix.** `KEY=VALUE` options and URLs have converters of their own. Messages omit a URL's user information and query.
- **Tests.** `NodeOptionsTest.readsASecretWithQuotesUnchangedAndPrintsNothing`, `InvalidArgumentsTest`.
