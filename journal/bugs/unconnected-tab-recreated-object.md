# A tab without a Welcome created a deleted object again

- **Found by** an independent test, by a model.
- **Symptom.** Its saved write was sent to the deleted object's name after another tab had received `object_deleted`.
- **Cause.** A queue without a generation was compared with the deletion's time only at an adoption. A Welcome also replaced the generation before the next poll had compared it.
- **Fix.** Every poll, save and Welcome applies the same check to the queues of running clients.
- **Tests.** `offline-store.test.ts`, "a tab without a Welcome holds its write".
