# A huge multi-dimensional array ended the node

**Found** by a review of the heap checks, by a model.

**Cause.** The checks that a node adds to application classes skipped the instruction `multianewarray`.

**Fix.** It is checked like other arrays, with the size of all its dimensions.

One huge allocation inside the JDK, the application's own threads and growing static fields still end a node. A JVM has no heap limit for a thread, and its `OutOfMemoryError` can strike the log's thread, so only a separate process could contain them. The quarantine bounds the crashes of one request or task.

**Cost.** One small array for each such allocation.

**Test.** `RunawayHandlerTest.failsOnlyTheHandlerThatWouldExhaustTheHeap`.
