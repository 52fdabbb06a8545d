# A tab that crashes on plain HTTP lost its edits

**Found by** a reading of the code and the docs, by a model.

**Symptom.** Without HTTPS, a crashed whiteboard tab's unconfirmed strokes are never sent.

**Cause.** The offline store needs Web Locks, which plain HTTP lacks, and a crash gives no `pagehide` event for `suspend()`.

**Attempt.** A lock was an empty IndexedDB database, held by the connection that had created it. That connection blocked the deletion
with which every other request started, until its tab ended. Such a request cannot be withdrawn.

**Why it was undone.** An independent test of the clients, by a model, found three bugs in Chromium. The first is worse than the one it fixed.

- A frozen tab's queued request kept the lock of an ended tab. That tab's writes were sent only after the resume, and replaced later, confirmed ones.
- After the site's data was cleared, a tab with a queued request had no working store for about 28 s.
- A page that resumed the edits of an earlier release opened no store.

A request that queues only the deletion, and opens the database after it, might avoid the first. That was not tried.

**Test.** `unsent-edits.test.ts`, "sends the edits of a crashed tab on plain HTTP", is expected to fail.

**Fixed later.** Without Web Locks, a tab now has [a lease on its writes](../../docs/guide/offline-store.md#tabs-and-order). No test of this entry is an expected failure.
