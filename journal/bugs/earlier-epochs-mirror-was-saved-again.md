# A deleted object's mirror from an earlier epoch was saved again

- **Found by** an independent test of [the record of deletions](late-tab-restores-deleted-objects-mirror.md), by a model.
- **Symptom.** A tab that had been disconnected since before a node's restart saved its mirror after the erasure. An offline reload showed the deleted content.
- **Cause.** The record blocked only the last epoch of the deleted object.
- **Fix.** It also blocks earlier epochs.
- **Test.** "a disconnected tab does not save an erased mirror of an earlier epoch again" in `offline-store.test.ts`.
