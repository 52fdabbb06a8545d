# A redirect kept a revoked user's mirror

- **Found by** an independent test, by a model.
- **Symptom.** A page that navigated in its `status` listener left the whole mirror in IndexedDB. A disconnected tab could also save it again.
- **Cause.** The request to erase was only in memory, and the unload aborted its transaction.
- **Fix.** The time of the revocation goes to `localStorage` first. Mirrors from before it are not loaded, are erased by the next `open`, and are saved only by a client that is connected, or has had a frame since. At first only its Welcome counted, and an independent test lost the last save of a tab that had stayed connected.
- **Cost.** One item for each principal and object that has lost access or diverged.
- **Tests.** `offline-store.test.ts`, "a navigation in the handler of a revocation" and "a disconnected tab does not save a revoked mirror again".
