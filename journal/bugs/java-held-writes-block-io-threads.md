# `listHeldWrites` in a listener blocked the Java client's I/O threads

- **Found by** an independent test of the client libraries, by a model, in an unreleased change.
- **Symptom.** With two I/O threads, `onWritesHeld` listed the held writes of six closed connections. A write on a seventh took 45 s.
- **Cause.** Every call on an ended connection waited for that connection's thread, so two I/O threads waited for each other, 5 s per call.
- **Fix.** It waits only for one promise, which `close` completes, and never on one of the client's I/O threads.
- **Cost.** On an I/O thread, the list can lack the writes of a connection that is still closing. Its `onWritesHeld` follows.
- **Test.** `HeldWritesTest.doesNotWaitForTheCloseOnAnotherIoThread`.
