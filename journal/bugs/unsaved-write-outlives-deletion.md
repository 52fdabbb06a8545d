# A write in localStorage outlived `object_deleted`

- **Found by** an independent test of the offline store in Chromium, by a model.
- **Symptom.** `listUnsentObjects` listed the deleted object, and the next client loaded the payload.
- **Cause.** The erasure covered only IndexedDB.
- **Fix.** It also discards the corrections, [with tombstones](discarded-write-returns-after-crash.md).
- **Test.** `offline-store.test.ts`, "erases the writes in localStorage when the object is deleted".
