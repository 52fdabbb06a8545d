# Restoring relaxed tests, and bounding expected failures

A design review ran the tests of 0.3.0 on `b760fb52`, and found relaxed ones that the [earlier review](review-of-changed-tests.md) had accepted.

| Test | Result |
|---|---|
| `PartialFailureScenarioTest`, loss on all nodes | No seed may resign. [The cause is fixed](../bugs/shared-packet-loss-withdrew-a-node.md). |
| The same, slow CPU | The earlier cases are back, and every sampled seed has a bound on its wait. |
| `BucketHedgeTest` | It runs with both constructors. A client with its own limiter had no base latency, so commands sent every read to a distant store twice. |
| `SocketMoveTest`, 6 s | Restored. The first final round of moves ignored the deadline, and after the last one a node needs 0.8 to 1.3 s to close its log. A repeated move now has to leave 1.5 s for that. |
| `MoveStallTest`, 250 ms | Not restorable while a move waits for two bucket writes: 6 of 24 seeds exceed it, up to 346 ms, so one seed passes only by chance. It stays an expected failure, bounded at 550 ms. Its long duplicate is deleted. |
| `ForcedDeletionTest` | Not restorable: a new key without a time equals one in the damaged chunk. The test now asserts the refusal, and `IdempotencyTimeTest` the key with a time. |
| `OverloadScenarioTest` | CI runs its 100 seeds again, and `bin/test` 10. |
| `fault-run.ts`, erasure | Unchanged. The exemption is a browser crash that undoes a write to `localStorage`, and belongs to the store's redesign. |

**Bounds.** A Java expected failure with a size now asserts a bound first. One with a single wrong result names it in its message, and one that
gets no answer must get it once the fault has ended. The rest can only be true or false. The TypeScript ones are unchanged.
The bounds showed two things at once: objects beside 400 hanging heads do not open within 30 s, on `b760fb52` too, where the README said 19 s; and
a scale-out behind a random balancer made 447 moves of 240 sockets in one of 8 schedules, where `b760fb52` made at most 244.

**Tests that could not change.** `RunawayHandlerTest` and `ApplicationMemoryTest` accepted any exception, and now require the exhausted heap and the
peak. `ExpiredRequestsTest` demanded the impossible of a bounded table, and now asserts its limit. `OpenFileBudgetTest` passes, because the
reserve of descriptors grows with a high limit.
