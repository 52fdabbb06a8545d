# A disconnected tab's writes outlived `object_deleted`

- **Found by** an independent test of the offline store in Chromium, by a model.
- **Symptom.** A later client adopted the deleted object's write, and held a valid write to the reused name with it, as `history_diverged`.
- **Cause.** The [fix for a late deletion](late-deletion-erases-other-tabs-writes.md) spared each queue under another lock. A disconnected client never gets `object_deleted`.
- **Fix.** The erasure includes each queue whose position is in the closed client's epoch, or has a lower epoch and no higher sequence. A lower epoch alone is no evidence, because a replaced cluster can have one. A running author's queue gets no tombstone.
- **Cost.** None measured.
- **Fixed later.** With [generations](../decisions/browser-store.md), a disconnected client no longer saves those writes again.
- **Tests.** `offline-store.test.ts`: "object_deleted erases the write of a tab that disconnected", and "object_deleted keeps the write of a history with a lower epoch and a higher sequence". "a disconnected tab does not save a deleted object's write again" now passes. The tests of a late `object_deleted` now start a new epoch for the reused name, as a node does.
