# With a full quota, `discardUnsentWrites` discarded nothing of a closed client (partly open)

- **Found by** an independent test of the offline store in Chromium, by a model.
- **Symptom.** The call resolved, and the next client applied all 15 writes.
- **Cause.** A closed store keeps its lock until its last save succeeds, so it counted as a running client.
- **Fix.** The call first makes its page's closed stores of that object drop their queues and locks.
- **Open.** A closed store of another tab counts as running until it has saved. No fix was tried: it needs messages between tabs.
- **Cost.** If the call then fails, the unsaved writes are already discarded.
- **Test.** `offline-store.test.ts`, "discards the writes of a closed client that exceed the quota". The one with another tab is expected to fail.
