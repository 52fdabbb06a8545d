# A navigation at `object_deleted` cancelled the erasure

- **Found by** an independent test of the offline store in Chromium, by a model.
- **Symptom.** A `status` handler called `location.assign`. In 38 of 40 runs with a stored write, the deleted object's data stayed in the store.
- **Cause.** The request for the erasure is only in memory, and two read transactions and several lock requests preceded it.
- **Fix.** The first transaction erases the mirrors and each queue that needs no further lock. A second one erases the remaining ended queues.
- **Cost.** One more write transaction for each deletion.
- **Fixed later.** The deletion is recorded in `localStorage` first; a tab that ends before any storage has accepted that record is a row of the [fault model](../../docs/reference/promises.md#the-fault-model).
- **Tests.** `offline-store.test.ts`: "the first transaction after object_deleted erases the mirror and the writes". "a navigation in the handler of object_deleted does not cancel the erasure" now passes.
