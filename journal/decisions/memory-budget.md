# One memory budget

## Problem

Ordinary loads within the stated limits ended nodes with 1 GiB heaps: 1,200 downloads of a 4 MB image, 60 copies of a
50 MB template, one small read of a 500 MB board. Each queue had a fixed limit, the limits added up to more than a heap,
and responses, copies and loads had none.

## Design

Only the chosen options were built; the others were rejected by reasoning.

| Question | Rejected | Chosen |
|---|---|---|
| Deadlock | One counter with one queue: input can fill it while the handlers that would drain it wait, and two nodes can each be full of responses for the other. | A guaranteed share for each stage, the rest in common, and a timeout on every wait. |
| The write path | An atomic counter for each write. | An account for each loop, which refills in steps of 64 KiB. |
| Handlers | Blocking the handler's thread holds memory while it waits, and cannot be simulated. Reserving a worst case for each turn admits almost nothing. | The host counts what it copies for a handler. On a shortage the transaction rolls back, and the work runs again holding a reservation. |
| A handler that scans a large state | Counting every read would refuse it for good, although the copies are garbage. | One handler at a time may exceed its reservation while the measured heap has room. |
| Large responses | Refusing at the gateway fails most forwarded downloads under load. | The owner offers the length, and the gateway reserves first. It costs one round trip for a body over 256 KiB. |
| The size of a load | Snapshot plus records is up to twice the state, which would refuse a 400 MB board that fits. | Reserve what is attainable, grow while loading, and start again with more if that fails. |
| Full nodes | Each node passed a request to the best other one, so two full nodes alternated. | A request follows the object's cyclic order. |

## What the stress test found

The simulation showed none of these. Heaps were 512 MiB.

| Symptom | Cause |
|---|---|
| A legal write got `handler_failed` | The heap guard saw 504 MiB in use after a collection, with 241 reserved. Under ZGC that figure includes what other threads allocate meanwhile. A handler that allocated little now waits instead. |
| A stroke on a 15 kB object was refused | States are counted when a turn ends, so concurrent 12 MiB transactions took the room for small objects. |
| 75 MiB of live heap were not reserved | The journal's and the log's reusable buffers stayed at 16 MiB each. Later, idle objects kept their last transaction. |
| `OutOfMemoryError` | A cleared state left the budget at once, while subscribers' snapshots kept 145 MiB of it. |
| `OutOfMemoryError` | 22 subscribers each had an 8 MiB frame of their own, counted as if they shared it. Queued arrays are now counted by identity. |

## Wrong guesses

Growth on a full node was first always refused as retryable. Twelve writers that retried never finished, and a socket's
deletions would wait behind such a write for good. The refusal now becomes final after 15 s.

The ledger summed its pools on every call, which showed as 5% of a shard in a profile of the whiteboard load. It keeps
running totals now.

## Measured

Three nodes with 1 GiB heaps, one run each on a busy machine. No node exited.

| Load | Outcome |
|---|---|
| 1,200 downloads of 4 MB at once, twice | 603 and 819 served; the rest refused after waiting |
| 60 listings of thirty 20 MB boards, twice | all served |
| 60 copies of a 50 MB template | no wrong copy; states ended at 382 to 430 MiB a node |
| A read of a 500 MB board | refused with its size and the node's |
| Failover of a 391 MiB board that was being overwritten | served |

## Not covered

What an application keeps in its own fields; see [the next step](memory-by-construction.md). An owner still runs
a queued request whose deadline has passed at its gateway.

## Long runs on idle machines

None has lasted an hour yet. On 8 cores:

- Two runs ended in `OutOfMemoryError`. In one dump, 342 MB were 70 values that the iterators of waiting state
  transfers had copied ahead, and the other had 55 MB of them. 0e892f9 copies a snapshot's value only when it is returned.
- After that, seed 11 at 512 MiB failed in its ninth round, on a peak resident size of 1,052 MiB against 1,045. The
  live heap was 163 MiB. What grows outside the heap is not established.
- The short form passed 14 of 14 times on 65c2226.

Seed 4025 of the simulation fails on that commit: a request is refused with `limit_exceeded` under memory pressure, which
the progress check does not allow. It was the only failure in 20,000 seeds, and was traced later. Growth was refused from
1.35 to 1.64 s and again at 24.3 s, with successful writes in between. Refusals within 45 s of each other counted as one
shortage, so the second was final at once: the product was wrong. A shortage now ends when the refused size fits, and at most
5 s of the time between two refusals count. Resetting on any successful write was the first idea, but a small write between
the retries of a large one would then keep that one retryable for good. With the change, the seed passes on that commit.
