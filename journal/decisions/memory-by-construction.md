# Charging memory where it enters

## Problem

The [budget](memory-budget.md) worked where a site remembered to reserve. New loads ended nodes in ten more ways, and two
made no progress. Before this change, 960 task results of 3 MB ended three nodes of 1 GiB within 1 s. The log also shared the budget's lock with the shards.

## Design

Only the chosen options were built, unless a number is given.

| Question | Rejected | Chosen |
|---|---|---|
| The lock | An atomic counter for each purpose: a decision reads several, and would see torn totals. | An immutable ledger that is replaced by compare-and-set. Whichever thread finds no other at it serves the waiters. Accounts still batch 64 KiB, so a write rarely reaches it. |
| Client input | Charging after Netty's decoders, which collect a whole frame in direct memory first. | A frame reader of our own, and Netty's HTTP parser outside the pipeline. The array is reserved from the declared length, and the socket is not read meanwhile. |
| Credit for an upload | Growing with the bytes: when the pool is full, every holder waits for more, and all time out. | The whole length at once. A holder that stalls while others wait is dropped after 5 s. |
| Memory whose duration others decide | A fixed share each, which is wrong for either a full or an empty node. | Uploads, responses, tasks and tails take at most half of what their pool can get, and their waiters delay no other purpose. |
| A response without room | Holding the body while it waits, which only moves the memory to another purpose. | A read drops its body, waits, and runs again. A write waits with its body. |
| Task results | 4 MiB for every task: about 35 at once in 1 GiB, however small. | The recent results of the type. An unexpected result is kept while handlers have room, and otherwise the task runs again. |
| Long tails | A checkpoint for each page in the dead owner's name, which is a new kind of head write. | Pages become chunks, and the claim's one CAS refers to them. The protocol is unchanged. |
| malloc | Variables in the launcher, for every node. Two arenas would make the log share a lock again. | `mallopt` and `malloc_trim`, only once the process nears its limit. |

## Measured

One run each, three nodes, on a busy machine of 32 cores.

| Load | Before | After |
|---|---|---|
| 600 sockets, 1 MB a second, 1.5 GiB | a node is killed in one run, perhaps by the class archive below; in another, 413 sockets are closed, with up to 108 MiB of direct memory | 12 are closed, with up to 40 MiB |
| 300 readers at 250 kB/s, 4 MB | none finishes (reported) | 220 finish in 60 s, none is cut off, 897 get 503 |
| 960 results of 3 MB, 1 GiB | all nodes exit | all applied |
| A tail of 256 MiB into heaps of 512 MiB | both survivors exit (reported) | readable 5.7 s after the crash |
| A 20 MB board beside two empty nodes | refused for minutes (reported) | served in 0.2 s |
| Peak private memory with 1 MB writes | 446 MiB | 238 MiB with a fixed mmap threshold and a periodic trim; 254 MiB as built |

## Wrong guesses

- **The task results still ended a node, so their accounting seemed wrong.** It was always the first node of a new build.
  That node writes the class archive in the background, with a second JVM of 534 MiB in the same container.
- **A node ran out of heap with 150 of 616 MiB in use.** The crash log had "Failed to commit memory (Bad file
  descriptor)". The thread that starts the address space holder closes its descriptors, ZGC's heap file among them. When one
  of its allocations needed a new page, ZGC lowered the maximum heap for good. It was 2 of 4 clusters that started without a class archive.
- **Headroom was thought to protect small input.** A forwarded message is copied into its link after it was admitted, which
  overfilled the pool, and uploads made "half full" common. The stress test got a refused stroke; the two causes were not separated. Small input now has a pool.
- **Half of the heap beyond the budget seemed enough tolerance.** ZGC's old generation showed up to 160 MiB more than the
  reservations under 1 MB writes, and 90 more in a round whose live objects were only 30 more. It is now three quarters.

## Long runs

None has lasted an hour. The machine's load was 40 to 130 throughout.

- Seed 21 in cgroups of 1,045 MiB ran seven rounds without a fault, and seed 22 with heaps of 512 MiB passed seven.
- Seed 22 in cgroups ended with `OutOfMemoryError` in its ninth round, of writes, broadcasts and restores, 4 s after the node
  had logged 156 MiB of untracked heap. Five more rounds of that mix did not repeat it, and there is no dump. Reading the
  code showed that each restore held a batch of about 24 MiB and its read-ahead without a reservation. They are reserved now,
  but that they were the cause is not established.
- The next run of that seed failed the check of the live heap in its third round: 380 MiB against 253 reserved. The dump had two
  states of about 96 MiB, one of them reachable only from the running continuation of a history read, and 101 MiB were
  reserved for states. Clearing `PendingResult.runtime` would not have been enough: the continuation refers to the instance and
  its context, and the read to the actor and its claim. The runtime and the claim now drop the state themselves (`DroppedStateTest`).

## Loads invented from the user docs

Single runs of 15 to 30 s on three nodes in cgroups of 1 GiB, with all clients on one node, and five busy cores for everything.

| Load | Result |
|---|---|
| 9,000 Hellos with 64 mirrors of 1 KiB | `OutOfMemoryError` at 6,477 sockets. Mirrors are now reserved: 385 are admitted, and the rest get `overloaded`. |
| 40 clients with 4,096 unconfirmed Sends each, and replies of 64 KiB | `OutOfMemoryError` within 13 s, because replies did not count toward a turn or the gate. With that fixed it took 29 s, and all three nodes ended. The dump has a `ByteWriter` of 68 MiB beside one client's outcomes of 68 MiB, so a `ClientWindow` is probably encoded in one piece. Not fixed. |
| The same replies on 100 objects | `OutOfMemoryError` in 8 s. Probably every object starts a turn of 4 MiB after one check of the log's capacity. Not fixed. |
| 12 concurrent transactions of 300,000 tiny writes | The kernel ends the node within 6 s. The collector's native memory peaked at 254 MiB. Reserving 96 bytes instead of 16 for each copy of an operation did not help, and was dropped. Not fixed. |
| TLS: 600 sockets that send 1 MiB a second | `OutOfMemoryError` in one of two runs, as they disconnected. The cause is unknown. |
| TLS: 3,000 first syncs that do not read, then 4,900 idle sockets, then 7,400 handshakes | 695 MiB of kernel buffers, which cgroup v1 keeps outside the limit, and 447 MiB of native memory. The kernel ended the node in the third step. 18,000 handshakes alone passed. |
| 2,000 connections with pipelined requests that do not read | 422 MiB of kernel buffers beside a process of 858 MiB. |
| Messages of 4 MiB of tiny frames; pings; chunks of one byte; answers of 8 MiB; large presence; ephemeral channels | No node ended. Other boards waited up to 3.8 s. |

## Not covered

- The kernel's socket buffers and TLS sessions are measured, with cgroup v2 and in the process's size, but not reserved.
  Shedding does not shrink a buffer that is already full.
- Frames from peers and bodies from the bucket are bounded by windows and concurrency limits, and charged only where they are kept.
- Pages that were allocated ahead stay allocated. They are within the heap's maximum, which the budget plans for.
- The write path's cost was not measured.
