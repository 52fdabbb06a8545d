# A late `object_deleted` erased another tab's writes to a reused name (partly open)

- **Found by** an independent test of the offline store in Chromium, by a model.
- **Symptom.** A tab learned of a deletion after another had saved a write to the new object. A reload lost that write. The second tab's client id also got a tombstone, which voided what it later left in `localStorage`.
- **Cause.** The erasure covered all queues of the principal and the name, whoever held their locks.
- **Fix.** It locks the ended queues, and deletes only those under its own locks. A running client of the deleted object erases its queue at its own `object_deleted`.
- **Cost.** Up to two read transactions precede the erasure. A tab that is offline keeps its stored writes until a client of them connects.
- **Open.** The writes of a tab that has ended by then are still erased. No fix was tried: the erasure does not know which incarnation of the name a stored queue was made for, and a queue that never had a connection has no position.
- **Tests.** `offline-store.test.ts`, the three that begin with "a late object_deleted". The one with an ended tab is expected to fail.
