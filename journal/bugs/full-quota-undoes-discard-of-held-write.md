# With a full quota, a discarded held write returned after a reload

- **Found by** an independent test of the offline store in Chromium, by a model.
- **Symptom.** A write that an unload had left in `localStorage` was held and discarded. After a reload it was held again.
- **Cause.** Its tombstone exceeded the quota, which failed the save before the removal from `localStorage`.
- **Fix.** The save removes it also without a tombstone.
- **Cost.** The missing tombstone does not make `flush()` false, and is not retried.
- **Fixed later.** After a browser crash, the write lacks its [permit](../decisions/browser-store.md), so it is held again and not sent.
- **Tests.** `offline-store.test.ts`: "a reload does not undo discardHeldWrites although the quota is full". "a browser crash does not make a discarded write pending although the quota is full" covers the later fix.
