# A Yjs reader with a local copy erased formatting

**Found by** an independent test of the client libraries, by a model, in an unreleased change.

**Symptom.** A page with `y-indexeddb` only opened a document of 11 characters, and its bold vanished in storage.

**Cause.** The object withheld each author's first format marker, so that later structs stayed pending until the deletions arrived.
A local copy that loaded after the state vector was sent supplied that marker.

**Fix.** Nothing is withheld. Messages [follow the stored order](yjs-partial-sync-erases-formatting.md).

**Cost.** The index keeps each update's new deletions in memory. A large document shows earlier versions while it loads.

**Test.** `yjs.test.ts`, "keeps formatting when a local copy loads during a sync".
