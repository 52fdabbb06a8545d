# A generated migration left foreign keys off

- **Found by** an independent test.
- **Symptom.** After `PRAGMA foreign_keys = OFF; ...; PRAGMA foreign_keys = ON` in `transactionSync`, violating rows were stored.
- **Cause.** The transaction began at the first write, so only `OFF` had an effect.
- **Fix.** As on `workerd`, the pragma has an effect only before the first savepoint, write, or statement that could write. The first fix missed the last of these.
- **Cost.** Inside `transactionSync`, a `DROP TABLE` after `OFF` now cascades, as on Cloudflare.
- **Test.** The scenario `switchForeignKeys` of `behaviour.test.ts`.
