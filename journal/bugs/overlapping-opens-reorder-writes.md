# With two open stores, a new write passed the stored ones

- **Found by** an independent test of the client libraries, by a model.
- **Symptom.** A page opened two stores for one object, and closed the client of one. The other's client sent a new write before an ended tab's.
- **Cause.** The closed client had taken the stored writes. The other store read them again only after its Welcome, beside the first Send.
- **Fix.** If a client of the same page, object and principal closes between a store's `open` and its client's creation, that client sends no
  write until the closed one has saved, and its writes are adopted. They are reported by `adopted`, not in `resumedWrites`.
- **Cost.** In that case the first write waits, by [the general rule](connected-client-reorders-stored-writes.md).
- **Test.** `offline-store.test.ts`, "sends stored writes first after the client of the first of two open stores has closed", and the second.
