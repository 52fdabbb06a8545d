# A memory shortage drops continuations, or leaves fields changed

The attempt below was undone. [An allowance](../decisions/turn-allowance.md) replaced it.

- **Found by** independent tests of the core and the clients, by models.
- **Symptom.** On a node over its budget, a [continuation that writes](memory-shortage-dropped-continuation.md) or a [read's `whenDone`](short-read-dropped-writing-continuations.md)
  is dropped with all others of its instance. A [read](rolled-back-read-kept-its-instance.md) runs again with the fields of its first run.
- **Cause.** A shortage ends a handler halfway. Keeping the instance then keeps wrong fields, and discarding it drops its continuations.
- **Attempt.** If no continuation waited, the instance was discarded, also for a read. Otherwise the handler took free memory or the node's one exclusive
  overdraft, or blocked its thread for up to half of the handler timeout. A continuation also waited for an eviction before its state grew.

An independent test of the attempt, by a model, found five regressions:

| Load | With the attempt | Without it | Cause |
|---|---|---|---|
| In a bucket outage, 100 objects with a waiting continuation each answer a GET of 12 MB | The node, with 512 MiB, ended in 3 of 3 runs | All succeeded | A response counts as `output` once its turn ends, so each next turn got the same overdraft. |
| Eight GETs of 40 MB beside a waiting continuation | The object served nothing for over 30 s | Small requests took at most 1.4 s | Each read blocked for 5 s, and the continuation was queued behind them. |
| GETs of 8 MB to an object whose `onActivate` reads 40 MB | Small GETs got `overloaded` | None failed | The refused read discarded the instance, and `onActivate` met the same shortage. |
| Continuations keep trying to grow objects on a full node | 42 and 59 small reads in 25 s, in up to 5.1 s | 638, in up to 0.7 s | Each waited for an eviction, although nothing could be evicted. |
| 16 readers with large responders beside 12 writers | 18 of 110 GETs got `overloaded` | 0 of 149 | Not traced. By reading, responders took the memory that finished responses waited for. |

- **Why it was undone.** A node that ends loses the continuations of all its instances, which is worse than the bugs. Another attempt must bound the sum of
  the overdrafts until their output is sent, and the sum of an object's waits.
- **Tests.** `MemoryShortageTest.runsAContinuationAfterOtherWritesUsedTheWholeBudget` is expected to fail. So are `keepsTheInstanceOfAReadOnANodeThatIsOverItsBudget`
  and `fieldDoesNotOutliveARolledBackReadWithoutAContinuation` in `ReadShortageTest`. Its `readBesideAContinuationWaitsWhileOutputHoldsTheBudget` fails with the attempt.

**Later.** No test of this entry is an expected failure any more.
