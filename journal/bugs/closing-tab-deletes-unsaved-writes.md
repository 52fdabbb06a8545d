# A closing tab deleted the unsaved writes that it had recorded

- **Found by** an independent test of the offline store in Chromium, by a model.
- **Symptom.** A tab was closed with an unsaved write while another user wrote. 4 of 15 writes of 100 kB were lost.
- **Cause.** After `pagehide`, each received frame and each completed save deleted [the correction](reload-during-a-save.md) before it was written again. The process ended in between.
- **Fix.** The correction is overwritten. A save that lacks later writes keeps it.
- **Test.** `offline-store.test.ts`, "ends at a removal from localStorage".
