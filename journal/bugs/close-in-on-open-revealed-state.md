# `close` in `onOpen` first sent the participants and the state

- **Found by** an independent test, by a model.
- **Symptom.** The refused socket got Welcome, every participant, and the keys of a prefix that the handler had subscribed to before its check. `onResume` sent the catch-up likewise, and `onMessage` the new prefix.
- **Cause.** Only a deferred decision skipped the acceptance of a closed connection.
- **Fix.** No closed connection is accepted, and a transaction that closes one starts no subscription. The handler's own messages still arrive, and `onClose` still runs.
- **Tests.** `RefusalByCloseTest`.
