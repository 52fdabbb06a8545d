# With a full quota, `discardUnsentWrites` discarded nothing of a closed client

- **Found by** an independent test of the offline store in Chromium, by a model.
- **Symptom.** The call resolved, and the next client applied all 15 writes.
- **Cause.** A closed store keeps its lock until its last save succeeds, so it counted as a running client.
- **Fix.** The call first makes its page's closed stores of that object drop their queues and locks.
- **Fixed later.** Another tab discards those writes too, since the [redesign of the store](../decisions/browser-store.md).
- **Cost.** If the call then fails, the unsaved writes are already discarded.
- **Test.** `offline-store.test.ts`, "discards the writes of a closed client that exceed the quota". The one with another tab now passes too.
