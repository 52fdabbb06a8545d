# Handlers that waited for the allowance held unreserved copies

- **Found by** an independent test of the core.
- **Symptom.** 600 objects had a continuation that blocked and then stored one shared array of 3 MB. A node with a heap of 512 MiB exited with `OutOfMemoryError`.
- **Cause.** `put` copied its value before it reserved the write, and that reservation can wait on the handler's thread. The number of such threads has no bound.
- **Fix.** `put`, `append`, messages, broadcasts, calls, tasks and the answers to queries reserve before they copy.
- **The first fix was incomplete.** In an independent test, the same load with a string and `Codec.STRING` ended nodes, because the encoding preceded the reservation. That `put` and `sendText` now count
  the UTF-8 bytes first, and encode afterwards. The JSON codec already reserves while it encodes.
- **Cost.** When 600 objects each call `sendText` with 3 MB for sockets on one gateway, with heaps of 512 MiB, 224, 203 and 194 sockets closed with `slow_reader`. Alternating runs without the second fix closed 1, 110 and 7, and ended no node.
  The cause was not traced. The fix stays, because the same unreserved arrays ended nodes with `put`.
- **Open.** A third independent test ended nodes with that load and `append(key, Codec.STRING.encode(text))`, in 2 of 2 runs, because nothing counts the codec's array. A `put` of non-Latin text after a burst of output
  did so in 5 of 6 runs, for a cause that is not known. No fix was tried. `encodesTextOnlyAfterTheWaitForTheAllowance` is expected to fail, and covers only the first.
- **Test.** `AllowanceTest.copiesAnArgumentOnlyAfterTheWaitForTheAllowance`.
