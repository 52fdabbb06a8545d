# Values just over 2 MiB ended a node

- **Found by** an independent test of the object API, by a model.
- **Symptom.** Twelve requests that each held 60 copies of a value of 2.2 MB ended a node with a heap of 768 MiB.
- **Cause.** ZGC gives such an array two whole pages of 2 MiB, but a read reserved only its length. The budget also assumed that arrays below 2 MiB share pages, which is false in heaps below 512 MiB. The write path had the same mistake: 40 concurrent writes of 1.1 MB ended a heap of 384 MiB, whose dump had 224 MiB of objects while the collector counted 365 MiB as live.
- **Fix.** Reads, requests, uncommitted writes, log entries, buffered records, outbox entries, and the pieces of copies and of shared states count whole pages, from a length that follows the heap's size.
- **Result.** The writes ended the node in 2 of 4 runs before, and in none of 6 after. The live old generation peaked at 308 MiB.
- **Cost.** Such work waits or is refused sooner, and the log holds fewer such entries.
- **Tests.** `HandlerMemoryTest.reservesTheWholePagesOfALargeValueThatItReads`, `ArrayBytesTest` and `PageAccountingTest`.
