# After a purge, a script's failed request was reported as applied

- **Found by** an independent test, on real nodes. 0.3.0 has it.
- **Symptom.** The repeat of a keyed request that a TypeScript object had answered with 409, or whose `fetch` had thrown, got `reply_erased` with `outcome=applied` and `originalStatus=200`.
- **Cause.** A script's response or failure is stored as a response with status 200, with the real head in a header. A purge keeps only the answer's kind and its status.
- **Fix.** The stored response has the head's status, and a failure is stored as the error that its client gets. The stored format is unchanged, so answers of earlier releases stay wrong after a purge.
- **Test.** `transactions.test.ts`, "a purge keeps the status and outcome of a keyed request".
