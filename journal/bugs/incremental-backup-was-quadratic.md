# An incremental backup took quadratic CPU time

- **Found by** an independent test: with 250,000 objects, the first backup took 126 CPU seconds, and an unchanged second one 232.
- **Cause.** `ObjectScan.visitKeys` asked a `ConcurrentLinkedQueue` for its size after each object, for the progress line. The commands' other concurrent queues are never asked for their size.
- **Fix.** It asks once. The backup still visits every object.
- **Test.** `BucketSessionTest.countsTheKeysOfAScanOnce`.
