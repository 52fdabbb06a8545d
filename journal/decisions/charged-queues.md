# Queues charge their own bytes

- **Problem.** 150 sockets that flooded one board with valid cursors ended a node with a heap of 512 MiB in 15 s. A heap dump had 1.7 million frames in the open batch of one
  `ShardLink`, whose limit counted flushed batches only. It charged neither incoming cursors nor a socket's own events. Eight other classes paired their own calls to charge and release.

| Option | Result |
|---|---|
| A limit in bytes in `ShardLink` alone | Not built. It leaves the paired calls, which have [leaked](../bugs/aborted-turn-leaked-memory.md) or [been omitted](../bugs/unreserved-log-copies.md) before. |
| A `Reservation` for each item | Not built: an allocation, a lock and a compare-and-set for each message. |
| A queue that also decides what to admit | Not built. The queues drop, answer Retry, stop reading or close the socket, so each needs its own rule. |
| `ChargedQueue`, which charges through its loop's account, and reports its size | Chosen. A closed one discards what is added, so a late item cannot leak. |

A link's batch is such a queue, and moves to the other loop whole. Its tasks are records in place of lambdas, so a frame still costs one allocation.

Afterwards, in one run each on six shared CPUs, no node ended and no lease was revoked. The slowest write of another board took 0.7 s with those 150 sockets, and 3.9 s with 1,000
sockets and 4 GiB, where it had waited for the whole run. A flood still takes its shards' CPU.

**Wrong guess.** The queue at first charged every small item of a request to `small_input`. A link's segments then took the pool of the Sends that they copy, and
`SessionRoutingTest` admitted 53 Sends in place of 55. The caller now selects the purpose.

**Not converted.** `Feed` is a linked list with readers, and `InvocationTable` and the frame caches are maps. `MessageQueue` charges small frames only while its socket is blocked.
