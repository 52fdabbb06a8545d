# A client whose store was opened before its predecessor closed passed that one's writes

- **Found by** an independent test of the client libraries, by a model.
- **Symptom.** Offline, a page opened a store, closed its client, and wrote with the next one. That write was applied before the closed
  client's, if the page had opened one more store, or if the closed client's write had expired.
- **Cause.** The adoption after the Welcome did not take the records of unused stores. It also treated the adopted writes as independent of the client's own,
  and counted those as sent while they waited.
- **Fix.** It takes those records. The writes for which the client's Sends have waited are in one batch with its own, which count as unsent, so they are held together.
- **Cost.** In that case the client's own writes are also held behind an ended tab's expired ones, as after any `open`.
- **Test.** `offline-store.test.ts`, "sends a closed client's writes first although a later store has locked them" and
  "holds its writes behind the expired ones of a client that closed after the open".
