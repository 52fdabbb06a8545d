# An offline store without a client hid the writes that it had loaded

- **Found by** an independent test of the client libraries, by a model, by reading.
- **Symptom.** A page opened a store, dropped it and opened another. The second one's client did not get the stored writes, so its own passed
  them, and `discardUnsentWrites` left them.
- **Cause.** `open` locks the writes, and only the end of the store's client or of the page released them.
- **Fix.** A store that gets a client, and `discardUnsentWrites`, take over those writes and their locks from the page's stores without one.
  Connected clients get them [after a timeout](unused-store-beside-connected-client.md).
- **Tests.** Those of an "unused store" in both files named `offline-store.test.ts`.
