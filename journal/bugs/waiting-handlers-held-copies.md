# Handlers that waited for the allowance held unreserved copies

- **Found by** an independent test of the core.
- **Symptom.** 600 objects had a continuation that blocked and then stored one shared array of 3 MB. A node with a heap of 512 MiB exited with `OutOfMemoryError`.
- **Cause.** `put` copied its value before it reserved the write, and that reservation can wait on the handler's thread. The number of such threads has no bound.
- **Fix.** `put`, `append`, messages, broadcasts, calls, tasks and the answers to queries reserve before they copy.
- **The first fix was incomplete.** In an independent test, the same load with a string and `Codec.STRING` ended nodes, because the encoding preceded the reservation. That `put` and `sendText` now count
  the UTF-8 bytes first, and encode afterwards. The JSON codec already reserves while it encodes.
- **Test.** `AllowanceTest.copiesAnArgumentOnlyAfterTheWaitForTheAllowance`.
