# A deleted object kept its sockets

- **Found by** an independent test, by a model.
- **Symptom.** While a receiver refused its last message, requests got 410, but idle clients kept their mirrors and exchanged ephemerals.
- **Cause.** Only the erasure closed sockets, and it waits for the outbox and for the stored format.
- **Fix.** If the erasure has to wait, the sockets close after the output of the deleting turn.
- **Cost.** A client that got `object_deleted` can meet 410 again until the outbox is empty.
- **Tests.** `DeletionTest.closesSocketsAfterTheConfirmationWhileTheOutboxIsBlocked`.
