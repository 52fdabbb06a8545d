# With a full quota, a discarded held write returned after a reload (partly open)

- **Found by** an independent test of the offline store in Chromium, by a model.
- **Symptom.** A write that an unload had left in `localStorage` was held and discarded. After a reload it was held again.
- **Cause.** Its tombstone exceeded the quota, which failed the save before the removal from `localStorage`.
- **Fix.** The save removes it also without a tombstone.
- **Cost.** The missing tombstone does not make `flush()` false, and is not retried.
- **Open.** A browser crash can undo a removal from `localStorage`, and the write is then pending. Only a tombstone in IndexedDB prevents that, and the quota has no room for one.
- **Tests.** `offline-store.test.ts`: "a reload does not undo discardHeldWrites although the quota is full". The same with "a browser crash" is expected to fail.
