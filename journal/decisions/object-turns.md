# Turns, transactions and handlers that misbehave

## Problem

A handler is one transaction, costs about a microsecond, and is foreign code: it may throw, block, spin or overflow its stack in the middle of a change to the state. None of that may affect another object, or leave a half-applied write.

## Decisions

**A turn returns effects, and the loop applies them.** A turn runs up to 256 items against the state in place, and collects records and output in a list. Nothing is appended until the turn completes. That makes a turn disposable, which the rest depends on.

**A commit stands in for a barrier.** R2 makes the output of a handler that wrote nothing wait for a barrier. If the same turn appended a record, its commit proves the same thing: the log was unsealed after the requests arrived. So a turn waits for one offset or one barrier, never both, and the node keeps two FIFO queues instead of scanning its objects.

**Recovering from a handler that never returns.** Java cannot stop a thread, and the thread holds an open transaction. Three options were weighed, and only the last was built:

| Option | Cost |
|---|---|
| Leave the object blocked | It stays unavailable until the node restarts, and blocks a release |
| Snapshot the state before each turn | Constant time, but each turn then copies a path in two trees, and most turns hold one write |
| Drop the turn, and rebuild the state from the history | Nothing on the write path; one restore when it happens |

The rebuild [needed the bucket](../bugs/abandoned-turn-needed-the-bucket.md), and the second option has since replaced it.

The turn's items run again, and the call that hung fails without running. A Send thereby gets a logged Reject, so its client does not resend it and take another thread. A stack overflow inside the tree takes the same path, because the undo log cannot be trusted then. `RunawayHandlerTest` shows both in a real node.

**Quarantine.** Counting takeovers alone would punish every object of a node that is killed a few times. A marker per turn would too: a busy object is inside a turn much of the time. The marker therefore holds a fingerprint of each request, and counts attempts per fingerprint. It is written only after two takeovers in five minutes: for 3 s then, because two unrelated failures also lead there, and for a minute after any further one. A request that returns later than 3 s after the second takeover costs one more crash. The price is that a poisoned request crashes five nodes before it stops; in `LifecycleTest` the object that shares those nodes stays available.

**Continuations instead of futures.** A handler that awaited a call would hold its transaction open. `Pending` runs the rest as a new transaction. With an `Idempotency-Key`, the first transaction that has side effects stores a marker, so a repeat after a failover is answered "unknown" and does not call twice.

## What went wrong

- The output gate had no bound. Writes are held back by the log's capacity, but reads are not, so large answers piled up while no barrier could complete. It now holds 32 MiB per object.
- A change that `onMessage` made to its connection was lost if the owner crashed between the commit and the gateway's copy, because the resend is deduplicated and does not run. The change is now part of the stored outcome.

## Measurements

All on three nodes with S3-like bucket latency, on a 32-core machine with a load average of 33 from other work, so they are noisy. `FeatureTimingBenchmark`, median of five, including the HTTP round trip:

| Feature | Small | Large |
|---|---|---|
| List keys | 5: 5 ms | 250,000 (50 MB): 69 ms |
| Put in one transaction | 5: 8 ms | 5,000: 26 ms |
| Delete a range | 5: 9 ms | 250,000: 223 ms |
| Subscribe | 5: 48 ms | 50 MB: 380 ms |
| Read a past state | 5: 6 ms | 50 MB: 197 ms |
| Copy | 5: 12 ms | 50 MB: 1,034 ms |
| Alarms | 1: 8 ms | 10,000: 129 ms |
| Tasks | 1: 8 ms | 10,000: 332 ms |
| Outbox, there and back | 1: 10 ms | 10,000: 307 ms |
| Calls in sequence | 1: 4 ms | 1,000: 258 ms |
| Broadcast | 2 sockets: 5 ms | 1,000: 21 ms |
| Connect with presence (one run) | 2: 41 ms | 1,000: 2,357 ms |

Range deletion was furthest from what the work needs: a descent and an undo entry per key, to throw away whole subtrees. Cutting by nodes, with one fork as the undo entry, gave 54 ms in the next run. Rows that the change does not touch moved by up to a factor of two between those runs (copy: 1,802 ms). Presence is quadratic by definition: 1,000 connections exchange a million frames.

In a profile of the loop at 40,000 writes/s, the actor layer had 232 of 1,230 samples, and 55 of those were one hash lookup from session to connection. It now remembers the last connection; that change was not timed by itself.
