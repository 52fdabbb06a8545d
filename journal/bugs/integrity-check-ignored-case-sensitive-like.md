# The integrity check refused an intact database

- **Found by** a search for the host's queries that depend on an application's pragmas.
- **Symptom.** A database of 0.3.0 failed as damaged if it had an index with `LIKE`, and rows written under `PRAGMA case_sensitive_like`.
- **Cause.** The check evaluates the index's expression, and the file does not record the pragma.
- **Fix.** After a problem, the check runs again with the pragma, within the same timeout. Only a complete run without a problem clears the database.
- **Test.** `database.test.ts`.
