# A client that closed during an adoption blocked later writes

- **Found by** `store-order.test.ts`, when a model added a storage quota to it.
- **Symptom.** In one of 300 seeds, all clients of the page waited for a queue that none had adopted.
- **Cause.** The closed store kept the locks that its adoption had just taken until its last save, which the quota refused.
- **Fix.** It releases them at once.
- **Test.** `offline-store.test.ts`, "a client that closes during an adoption and cannot save releases the ended queue".
