# A late `object_deleted` erased another tab's writes to a reused name

- **Found by** an independent test of the offline store in Chromium, by a model.
- **Symptom.** A tab learned of a deletion after another had saved a write to the new object. A reload lost that write. The second tab's client id also got a tombstone, which voided what it later left in `localStorage`.
- **Cause.** The erasure covered all queues of the principal and the name, whoever held their locks.
- **Fix.** It locks the ended queues, and deletes those under its own locks. Of the others it deletes only those that precede the deletion: see [disconnected tabs](disconnected-tabs-writes-outlive-deletion.md) and [unused stores](unused-store-keeps-deleted-objects-write.md).
- **Cost.** The erasure needs up to two read transactions.
- **Fixed later.** With [generations](../decisions/browser-store.md), the erasure keeps an ended tab's writes to the reused name.
- **Tests.** `offline-store.test.ts`, the three that begin with "a late object_deleted". The one with an ended tab now passes.
