# A discarded write was applied after a browser crash

- **Found by** an independent test of the offline store in Chromium, by a model.
- **Symptom.** The browser was killed 20 s after `discardUnsentWrites`. The next client sent a write that [an unload had left](reload-during-a-save.md).
- **Cause.** Only a removal from `localStorage` recorded the discard, and Chromium commits that late.
- **Fix.** A tombstone in IndexedDB voids the correction. It has its own transaction after the deletion, which a full quota must not abort.
- **Cost.** One key stays for each discarded queue. The call rejects if such a write exists and its tombstone cannot be saved.
- **Tests.** `offline-store.test.ts`, "does not send a discarded write that a browser crash restores" and "discards saved writes although the quota has no room".
