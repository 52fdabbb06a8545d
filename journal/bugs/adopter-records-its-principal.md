# An adopter recorded its own principal in an earlier library's header

- **Found by** an independent test of the offline store in Chromium, by a model.
- **Symptom.** A client with another `principal` opened the store offline. The author's next client then held its own write as `principal_changed`.
- **Cause.** A save, and a transfer in memory, gave each queue the client's `configuredPrincipal`, also an adopted one that had none.
- **Fix.** Such a queue stays without one.
- **Cost.** None.
- **Tests.** `offline-store.test.ts`: "an adopter does not record its principal for a write without one", for IndexedDB and for memory.
