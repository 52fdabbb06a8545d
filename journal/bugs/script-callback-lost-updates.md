# A stream's callback lost updates

**Found by** an independent test.

**Symptom.** `await get; await put` in a `WritableStream` behind a `DecompressionStream` kept 360 of 400 increments, after the first fix of the input gate. A synchronous increment there ran inside another request's transaction.

**Cause.** Node.js called it outside a task, so its continuation queued behind other events.

**Fix.** Stream callbacks and immediates wait for a task. Any other callback becomes a task at its first use of storage.

**Cost.** Such a callback's use of storage throws while another event has exclusive access.

**Test.** `transactions.test.ts`, "loses no update of a"; `instance.test.ts`.
