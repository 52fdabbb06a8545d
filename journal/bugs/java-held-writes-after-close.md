# The Java client listed no held writes directly after `close`

- **Found by** an independent test of the client libraries, by a model.
- **Symptom.** An application that closed a connection and then called `listHeldWrites` got an empty list, and so dropped its unsent writes.
- **Cause.** `close` holds the pending writes later, on the I/O thread.
- **Fix.** After `close`, `listHeldWrites` first waits until that is done. The wait ends after 5 s, since a listener may be waiting for
  the caller. On an I/O thread it [does not wait](java-held-writes-block-io-threads.md), and `onWritesHeld` reports them.
- **Test.** `HeldWritesTest.listsThePendingWritesDirectlyAfterClose`.
