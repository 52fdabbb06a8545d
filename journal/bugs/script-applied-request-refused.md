# An applied request was answered `refused`

**Found by** an independent test.

**Symptom.** `fetch` wrote, threw a `RefusedError` with one of the host's codes, and its client was told that nothing had applied.

**Cause.** Only `handler_failed` had the outcome `unknown`.

**Fix.** Every exception of `fetch` has it.

**Cost.** A refusal before the first write is `unknown` too.

**Test.** `transactions.test.ts`, "that writes and then throws a refusal".
