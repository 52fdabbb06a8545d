# Later writes passed a queue that had expired or diverged

- **Found by** an independent test of the client libraries, by a model.
- **Symptom.** A tab sent a write as the network failed, reloaded offline and made a second write. 13 hours later the first was held and the
  second applied. Resending the first then replaced the second.
- **Cause.** Each reload starts another queue, and `deduplication_expired`, or the divergence of an adopted queue, held only the current one.
- **Fix.** The queues that a client loads together are a batch, which is held from the failing queue on. The client's own queue belongs to the
  batch that it loads before it connects.
- **Cost.** A batch can contain the writes of an unrelated ended tab, which are then held [unless they were sent recently](expired-tab-holds-applied-write.md). The stored lock names cannot separate
  them, because a store with `adoptsWrites: false` continues a tab's writes under another lock.
- **Tests.** `offline-store.test.ts`, "holds the writes that reloaded tabs have queued behind an expired one" and the next; `client.test.ts`,
  "holds the writes behind a resumed queue whose history is lost". The test of version 1 strings had expected the later write to pass.
