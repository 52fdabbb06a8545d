# A rejected batch was stored in part

- **Found by** an independent test, on real nodes.
- **Symptom.** `onMessage` awaited `Promise.all` of items that each await `crypto.subtle` or a transaction. One threw a `RefusedError`, the client got `refused`, and the others were stored. A `storage.transaction` that rolled back did the same.
- **Cause.** `Promise.all` rejects while the other items are pending. The section closed, and they wrote in the root section. The refusal kept the instance, because nothing was written yet.
- **Fix.** A refusal with a pending computation or nested section replaces the instance, as one after a write does. A transaction whose callback has thrown rolls back in a later task, after its computations. The gate admits no other code for that.
- **Rejected, by reading.** Keeping the handler open until that work ends would keep the instance, but a nested section can then wait for a timer, and the refusal would leave it open.
- **Not changed.** An item that awaits a timer or a call writes after the end, as background work, as on workerd.
- **Test.** `transactions.test.ts`, "a batch with an invalid item".
