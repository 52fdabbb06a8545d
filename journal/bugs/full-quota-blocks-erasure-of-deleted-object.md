# A full quota kept a deleted object's writes in the offline store

- **Found by** reading the erasure after `object_deleted`, by a model.
- **Symptom.** In the simulated browser, `listUnsentObjects` still listed the deleted object.
- **Cause.** The transaction saved the client's queues before it erased them, and the quota refused that.
- **Fix.** It only deletes them.
- **Test.** `offline-store.test.ts`, "erases a deleted object's writes although the quota is full".
