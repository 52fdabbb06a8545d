# With a full quota, a page's next client never sent

- **Found by** an independent test of the offline store in Chromium, by a model.
- **Symptom.** Offline writes filled the quota, and the page replaced its client. The new one connected, and sent nothing.
- **Cause.** It [waited for the closed client's queue](connected-client-reorders-stored-writes.md), whose lock stays until a save succeeds. Only sending frees the quota.
- **Fix.** A connected client takes the queues and locks of such a predecessor from memory.
- **Limit.** An unsaved change of the held writes still waits for the store to recover, as it does in a running client.
- **Test.** `offline-store.test.ts`, "sends the writes of closed clients that exceed the quota".
