# Another tab's unused store kept a write from the erasure

- **Found by** an independent test of the offline store in Chromium, by a model.
- **Symptom.** The write of a closed client that had never connected outlived `object_deleted`. The next client applied it, which created the object again.
- **Cause.** The erasure took each holder of a queue's lock for a running author.
- **Fix.** It includes a queue without a position if the queue is marked as ended, and its last write was stored before the closed client's store was opened. A later one stays, because it may be for a reused name.
- **Cost.** `OfflineStore.open` reads the queue headers once more.
- **Fixed later.** With [generations](../decisions/browser-store.md), a store that gets its client after the deletion resumes none of those writes.
- **Tests.** `offline-store.test.ts`: "object_deleted erases an earlier write that another tab's unused store has loaded", and the two of a late `object_deleted` with an unused store. "another tab's store that gets its client after object_deleted resumes no write" now passes.
