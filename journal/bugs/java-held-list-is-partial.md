# Java: `listHeldWrites` was partial after the first failed future

- **Found by** an independent test of the client libraries, by a model.
- **Symptom.** 200 writes were pending at a final refusal. After the first exception, the list had as few as one of them.
- **Cause.** `WriteQueue.failAll` held and failed one write at a time.
- **Fix.** It holds all writes, and then completes their futures. No thread waits. A `send` that the I/O thread has not queued yet fails separately.
- **Cost.** One more reference for each pending write.
- **Test.** `HeldWritesTest.holdsAllWritesBeforeTheFirstFutureFailsAtAFinalRefusal` and `holdsAllWritesBeforeTheFirstFutureFailsAtADivergence`.
