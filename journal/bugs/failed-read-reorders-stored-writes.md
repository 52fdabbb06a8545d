# One failed read of the store reordered writes

- **Found by** a review of the code, by a model.
- **Symptom.** A client that waited for another tab's write sent its own after one failed read. So did a client whose `open` had failed once. The older write was applied later.
- **Cause.** A failed read erased the list of predecessors, and a failed `open` left it empty.
- **Fix.** The list stays. `open` repeats its reads for 0.5 s. If it still fails, the client records that in `localStorage` before its first Send, and older queues are held as `store_failed`.
- **Cost.** A client with a known predecessor waits while its store is unreadable. An `open` that fails takes 0.5 s longer.
- **Tests.** `offline-store.test.ts`, "keeps waiting for another tab's resumed write" and "sends no older write after a newer one".
