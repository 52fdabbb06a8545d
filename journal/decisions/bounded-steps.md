# Background jobs in bounded steps

## Problem

A write waits for whatever its shard or the log's loop is doing. No background job should hold either for more than
about 0.5 ms, or pass over all objects or sockets at once. In the core, only the maintenance pass and the load report ran in slices.

## What was found

By reading, and by counting the calls of ports in each step of the simulation with 15,000 objects on a node:

| Loop | One step did | Now |
|---|---|---|
| Shard | Scan, sort and evict idle objects; find the object to move for memory; queue a drain, every 250 ms | slices |
| Shard | Abort every object and lookup at the end of an incarnation | slices; the next incarnation first finishes them |
| Shard | Reroute or close all sockets of a link, or of an isolated node; forward all that a link held | slices |
| Shard | Copy the list of objects for each pass, and search it for each release | a linked list that tolerates changes |
| Shard | Sum all objects for each activation on a full node | counters |
| Shard | Parse and sort the names of all images; delete all on a full disk; handle 1,000 wake-up keys | off the loop, and slices |
| Shard | Filter and queue all keys of a drained log | off the loop, and one at a time |
| Log | Copy each page of a log in a failover, or each entry if the disk has two copies | full pages are shared |
| Log | Weigh each entry of a segment | whole pages |
| Log | Start the deletion of all segments below the floor | slices |
| Log | Encode seal replies and tail pages, and decode fences | off the loop |

One class, `SlicedVisit`, does the slicing. The first version continued without a delay. The slices then deferred their
lookups to the end of the same iteration, which made up to 18,803 calls, so slices are now 0.1 ms apart.
`BoundedStepTest` allows 1,000 calls in a step, and all of its scenarios fail without the slices.

Aborting in slices has a danger: an object of the old incarnation could finish a turn, and its output could then pass the
gate of the new log. A new incarnation therefore aborts what remains, and empties the gate queues, before it starts.

## What remains

I timed the tasks of a real node with 15,000 resident boards on one shard, in thread CPU time, on a machine with a load
average of 90 on 32 cores. In 30 idle seconds with a scrape each second, 184 tasks took over 0.5 ms, and the longest 3.6 ms.
Fifty were the first slice of a pass, with the copy that I then removed. Most of the others were on the log's loop: the tick,
leases, and calls from other threads. A profile of the tick and the leases is flat, with JSON on top, and their work does not
grow with the objects; they probably run too rarely to be compiled. A shutdown had steps of up to 20 ms, which I did not trace.

Not sliced: the sockets and the waiting requests of one object when it stops or starts, a link's pending HTTP requests when
it ends, and the decoding of a peer's frame. A slice of sockets starts from a copy of their list.

## Limits for a node

Tasks, checkpoints, loads, drains, lookups, owner searches and cached owners had limits for each shard, so a node with 16
shards allowed 16 times as many. Each shard now has an equal part of a node's limit. A shared counter would use the limit
better when one shard is busy, but needs a wake-up across threads for each waiter, and hashing spreads objects evenly.
