# The memory stress test ended a node

- **Found by** `MemoryStressTest`, in rare runs.
- **Symptom.** `OutOfMemoryError` on a node with a heap of 512 MiB and a budget of 355 MiB.

The exit itself was not reproduced, so the causes below are measured holes in the budget, and not proven causes of those runs.

## Measurements

The machine had 32 cores and a load of 100 to 280. Some runs had heavier mixes than the test.

| Question | Method | Result |
|---|---|---|
| Do ZGC's partly used pages take the rest of the heap? | Collector logs | At most 35 MiB of garbage stayed in the old generation after a collection. |
| Is the rest too small? | An unreserved array of 48 MiB in two runs, and of 100 MiB in three | No node ended. A budget that is 48 MiB lower was therefore rejected. |
| What is reachable without a reservation? | A class histogram every 1.5 s, and a dump at each new maximum | Up to 149 MiB, with the idle heap. In that dump a listing held 113 MiB and had reserved nothing, while 164 MiB of the budget were still free to grant. |

## Causes and fixes

| Cause | Fix | Test |
|---|---|---|
| One handler at a time may exceed its reservation while the heap has room, because most of what it has read may be garbage. If other work waited, it reserved nothing, so the same heap was granted again. | It reserves what is available. | `HandlerMemoryTest.reservesWhatIsAvailableForAnArrayThatExceedsIt` |
| That handler could fill the heap to 85%, whatever the budget was. Replication cannot wait, and may add 14%. | Its check of the heap includes replication's unused share. | `HandlerMemoryTest.leavesHeapForReplicationWhenItExceedsItsReservation` |
| A large array takes whole pages, up to twice its length. This did end nodes under other loads. | [Count the pages](large-reads-ended-node.md). | `PageAccountingTest` |
| A gateway kept a forwarded response after its request had passed the deadline, but released the reservation. The stress test has such deadlines, and responses of up to 128 MiB. | The body belongs to its request. | `ResponseMemoryTest` |

With the fixes of the handler and the gateway, the mix that had shown 149 MiB in 137 histograms showed at most 81 MiB in 413. The short test then passed 11 of 11
runs. It had passed 6 of 6 without them, so that count proves little.

**Cost.** On a nearly full node, a handler that holds much waits or gets `overloaded` sooner, and other large work waits for it.

## Long runs

`bin/memory-stress 3600 22` has not yet lasted its hour. Its first run [ended a node](node-beyond-budget-admitted-connections.md). Four runs after that fix ended none:

| After | The test stopped because |
|---|---|
| 4 minutes | A stroke needed a new connection to a node that the crowds had filled to its documented limit. [Fixed](full-node-refused-small-requests.md). |
| 12 minutes | An object needed 264 MB to load, and the node had at most 221 MB. It had probably grown on the node with four times the heap, which the test then restarted. |
| 6 minutes | During a failover, a stroke got `overloaded`: its object needed 1 MB to load, and the node had none available. [Fixed](small-object-did-not-load-on-a-full-node.md). |
| 12 minutes | This run only printed refused strokes, and had none. An object needed 287 MB to load on a node with at most 221 MB. Not traced. |

In the last two runs, the test emptied its objects before the last large heap was removed. That did not prevent the second failure, and an
independent review by a model found it less strict, so it was undone.

The two refusals of large objects are documented: one object can have about 55% of a node's budget. The test was wrong to expect an answer after it had
removed the only larger heap. It now restarts that node with the larger heap, but only if its own model shows that the object's current size exceeds the 55%.
At first it used the peak size, which an independent test by a model found to hide [an open bug](emptied-object-does-not-load.md). A long run can fail on that bug.
The object must then serve the model's data within the same timeout, so no refusal is accepted.

Two runs followed these changes, on four CPUs that other tests shared, at a load of 130 to 250. Neither ended a node, refused a stroke or needed that restart.

| Seed | Result |
|---|---|
| 22 | It failed after 3 minutes, because [steady downloads were truncated](steady-reader-was-dropped.md). |
| 23 | It had passed 15 rounds when it was stopped after 17 minutes. |

Seed 23 ran again on commit `1298478d`, whose wait for memory was [undone later](memory-shortage-discarded-instances.md). It failed in round 29, after 32 minutes,
because a read that needed 169 MB [kept getting `overloaded`](scan-refused-on-a-full-node.md).

Two more runs, on four CPUs that other tests shared, ended no node:

| Seed | Result |
|---|---|
| 23 | It failed after 22 minutes, because [an empty node refused a large object](empty-small-node-kept-large-object.md). |
| 22 | With the fixes for downloads and scans, it failed after 31 minutes: a subscriber's digest differed from the model, but equalled the stored state. |

That object's history has the test's `settle` at the kill of a node, and a restore from 1,258 to 98,752 keys 30 s later. The model lacked that restore. Probably the
kill disconnected the command, which the owner continued: the test took one read for the outcome, although `settle` does not fence a restore. It now first
waits for the command's deadline. It logs no single answers, so the round's one `unavailable` for a restore is not ruled out as that command's answer.

With that change, seed 22 ran for 55 minutes on eight busy CPUs, and then **ended a node**: `Segment.encode` threw `OutOfMemoryError`. That round had tiny frames,
many headers, pipelined requests, ephemeral messages, scattered replies, aborted bursts and tasks. [Replays of that round](../decisions/copies-of-writes.md) were analyzed later.
