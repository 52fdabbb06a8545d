# A reopened offline store sent an older write after a newer one

- **Found by** an independent test of the client libraries, by a model.
- **Symptom.** A page wrote, closed its client during a save, and opened another. The first write was adopted a second later, and
  replaced a newer, confirmed one.
- **Cause.** `OfflineStore.open` read the queues before the closed client's last save, which waited behind the running one.
- **Fix.** `open`, `listUnsentObjects` and `discardUnsentWrites` first wait for the last saves of the page's closed clients.
- **Cost.** `open` can take as long as those saves.
- **Test.** `offline-store.test.ts`, "the next client resumes a write of a client that closed".
