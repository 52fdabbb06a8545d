# Code that Node.js resumed wrote into another request's transaction

**Found by** an independent test.

**Symptom.** After awaiting a `CompressionStream` or a Node.js module, a confirmed write was rolled back with another request's `storage.transaction`.

**Cause.** The input gate wrapped a list of APIs, and every other continuation ran outside it.

**Fix.** Every promise reaction and stream callback of an object passes its gate. Another callback of Node.js cannot use storage inside another event's transaction. See [the decision](../decisions/script-transaction-ownership.md).

**Cost.** Each `await` takes two more promises.

**Test.** `transactions.test.ts`, "does not affect code that has awaited" and "fails the request of a callback".
