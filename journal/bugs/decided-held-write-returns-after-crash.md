# A discarded or resent held write was applied after a browser crash

- **Found by** an independent test of the offline store in Chromium, by a model.
- **Symptom.** A client held a write that [an unload had left](reload-during-a-save.md), discarded it and flushed. After a SIGKILL of the browser, the next client sent it. A resent one applied twice.
- **Cause.** Only `discardUnsentWrites` wrote [a tombstone](discarded-write-returns-after-crash.md) against the return of the item in `localStorage`.
- **Fix.** A held queue gets one when its last write is decided. It is in the save's transaction if that stores a queue, so it commits with a resent write. Otherwise it follows the deletion, which a full quota must not abort.
- **Cost.** One key stays for each such queue.
- **Test.** `offline-store.test.ts`, "a browser crash that restores localStorage does not undo".
