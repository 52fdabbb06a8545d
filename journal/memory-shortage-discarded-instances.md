# A memory shortage dropped continuations, or left fields changed

- **Found by** independent tests of the core and the clients, by models.
- **Symptom.** On a node over its budget, a [continuation that writes](memory-shortage-dropped-continuation.md) or a [read's `whenDone`](short-read-dropped-writing-continuations.md)
  was dropped with all others of its instance. A [read](rolled-back-read-kept-its-instance.md) ran again with the fields of its first run.
- **Cause.** A shortage ends a handler halfway. Keeping the instance then keeps wrong fields, and discarding it drops its continuations.
- **Fix.** If no continuation waits, the instance is discarded, also for a read. Otherwise the handler is not ended. It takes free memory, or the node's one
  exclusive overdraft, or blocks its thread until it gets either. The overdraft lasts until its writes are committed, so waiters that hold memory cannot
  deadlock. A continuation also waits for an eviction before its state grows. `get` and `put` reserve before they copy, so a waiter holds no unreserved value.
- **Cost.** The object serves nothing during the wait. A node can exceed its budget by one overdraft, if its heap has room. A read without memory
  repeats `onActivate`, and `get` looks its key up twice. Replies accumulate behind a waiting continuation, so a large one beyond the budget now fails its call.
  In one pair of runs with 16 readers of 8 MB on a loaded machine, 7 of 34 GETs got `overloaded` for their response, against 1 of 35 before.
- **Still open.** The wait ends after half of the handler timeout, and the earlier outcomes then apply. A handler other than a continuation does not wait for its
  state to grow, because that would block the deletions and the move that make room.
- **Tests.** `HandlerMemoryTest` covers the wait, which a simulated thread cannot do. `ReadShortageTest`, and `MemoryShortageTest.runsAContinuationAfterOtherWritesUsedTheWholeBudget`.
  Their two tests of a wait that times out are expected to fail.
