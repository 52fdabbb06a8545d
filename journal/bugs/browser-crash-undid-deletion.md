# A browser crash undid an `object_deleted`

- **Found by** the fault simulation, once its browser crash undid overwrites in `localStorage` again.
- **Symptom.** A write that only `localStorage` had came back, and was offered for the deleted object's successor.
- **Cause.** The deletion went to IndexedDB only if `localStorage` refused it.
- **Fix.** It always goes to both.
- **Tests.** `offline-store.test.ts`, "a browser crash that undoes localStorage does not undo object_deleted".
