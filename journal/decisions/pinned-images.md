# A hibernating object pins its image

## Problem

The manual said that an object which keeps its claim loads without the bucket. Images were only a cache, and three independent tests each found a way to miss it in an outage:
the write was skipped for lack of memory, the write was still queued, or a deletion of an earlier object removed the file. The capacity could evict it too.

## Options

| Option | Why not |
|---|---|
| Repair each miss: retry the write, load from the queued snapshot, add an epoch to the removal | Three mechanisms and a changed peer message, and the capacity still evicts the image |
| Evict nothing during an outage | The backlog needs memory just then, and an object that left before the outage is not helped |
| No image for an object whose history fits in its head | A later checkpoint can move those records to a chunk, and images are evidence of a lost head |
| **Store the image, pin it, and then drop the state** | Chosen |

The state stays counted as the object's own until the image is stored, so a queued write reserves nothing. The write in progress takes its buffers even from an exhausted budget,
because it is what frees memory; smaller parts bound those to a 16th of the budget for all shards.

A pinned image is the current state of a claimed object, so an erasure has nothing to remove from it, and its removal can wait for the pin. A full disk still deletes it, because the journal needs the space more.

If the queue is over 2 s long, eviction releases objects without sockets, as it does beyond the bound on kept claims, so that the disk's rate does not limit a node whose bucket works.

## Memory that an outage holds

`getAttainableBytes` assumes that everything but states ends soon. Counting the log as resident there would also shrink the reservations of work that cannot be refused, and change placement.
Eviction instead looks at loads that have waited for a whole pass, and frees what they lack at that moment. That needs no list of the purposes that an outage can hold.

## What went wrong

The bound on kept claims counted only objects that had dropped their state, and so missed those whose image was being written: 43 claims stayed where 24 may. `KeptClaimTest` showed it.

A reload reserved the stored size of its state, which is a little less than its heap. Behind other waiters it could not grow by that difference, and started again with twice the size, which an outage's backlog did not leave.
It now reserves the heap size that the pin records (`HibernationInOutageTest.evictsIdleStatesForALoadWhileABacklogHoldsTheMemory`).

An independent test then found that an object which is written every 2 s, and whose image takes longer, was never evicted: each image was outdated before it was stored, and other objects were refused for good.
After one such attempt, the object now hibernates first, the image's reservation counts the state, and a load waits for the write. Doing that always would delay requests needlessly, and could not keep the state if the write fails.
`HibernationInOutageTest.evictsAnObjectThatIsWrittenDuringEachWriteOfItsImage` shows it.
