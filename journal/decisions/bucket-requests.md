# Fewer bucket requests

## Problem

`whiteboard` at 75,000 writes/s made 12.4 PUTs and LISTs for 1,000 writes, against a goal of 2.5. The counts below are from the same traffic at a
sixteenth: 4,700 writes/s, 1,250 boards, and heaps of 1 GiB, which scale the log's limit alike. Leases, segments and listings do not scale, and are
about 1.1 at that size and 0.2 at the full one. The machine was busy, so nothing here was timed.

| PUTs and LISTs for 1,000 writes | Heads | History | Witnesses | Total |
|---|---|---|---|---|
| Before, two runs | 4.35; 4.17 | 2.55; 2.49 | 4.00; 3.83 | 12.04; 11.66 |
| Checkpoints half as often, two runs | 2.28; 2.41 | 1.81; 1.84 | not counted | not counted |

Both runs were short of CPU, and objects changed their epoch in them. Their build also deferred witnesses, which changes neither heads nor history.

## Checkpoints half as often: withdrawn

One run at the full 75,000 writes/s stalled for 4 s at second 98, which is when the log would reach 1 GiB if its floor had not moved. The cause is a guess, and that host was disturbed:
an object's lag counts batches, not bytes, and the batches of a warm-up are larger. The lag can then exceed the remaining quarter, and all objects checkpoint at once while writes wait.
The scaled runs were too noisy to show it. The target is back at a quarter until the lag is measured in bytes. What follows describes the withdrawn change.

The target was a quarter of the log's limit, and the rest was room for an outage. That backlog is now on disk, so the target is a half, and the objects' lags take the log
to three quarters. The limit stays, and with it the worst-case heap.

An object with 512 KiB of tail waits half as long, so it checkpoints as before, and its takeover transfers what it did. A smaller tail doubles, to 512 KiB at most.
A dead node's tails together are up to twice as large, and so are the journal that a restart reads and the heap of the logs: about 2.6 GiB of 16. These are estimates.

| Rejected | Why |
|---|---|
| A fixed cap of 1 MiB on a tail | The busiest boards would write small chunks, of which eight force a snapshot of the whole state. |
| A limit of 4 GiB | It would about reach the goal. But followers answer a failover from their heap, and the fallback scans segments. It needs tails that are read from the journal. |

## Idle objects keep their claim

Hibernation already kept a claim and wrote an image, for objects with sockets on a full node. Idle objects now use it after their checkpoint, which may need the state for a snapshot.

The bound of 4,096 claims a node follows from the drain: each takes two PUTs, 64 at a time, which is an estimated 6 s. At the bound new idle objects are released, not the oldest claims.
That needs no ordering, and the releases come at the pace of the arrivals. Boards of `whiteboard` have sockets, so this changes its count little.

## The witness: the log is the evidence

| Option | Result |
|---|---|
| No witness within an epoch | A rollback of a checkpoint, after the floor has passed it, is a silent loss once the owner crashes. |
| One record for many objects, for each log | Every reader of a witness needs a second lookup, and the records need their own collection. |
| Keep a record of the object in the log | Chosen. A takeover already refuses a tail with a gap, and a drain already reports it. No format changes. |

After a checkpoint that only adds writes, the floor stays below its last record. A later committed record takes over that role, and the next checkpoint moves it on.
Only when the target reaches an object's last record is its witness stored. The log grows no longer for it.

Two details come from `deferral.pml`'s mutations: the later record must be committed before it replaces the held one, and a drain must store the witness of a
head that has no tail. The drain did not do that before, for a witness that was merely late either.

The cost: while the owner runs, a lookup by another node no longer notices a rollback within the epoch, so the owner repairs it only at its next checkpoint.
The reference model now also damages heads whose witness is deferred.

## Short alarms

A wake-up entry that fired forced a checkpoint. That checkpoint found the next debounce alarm pending, and wrote another entry, so one entry, as a takeover leaves it,
started a cycle of an entry, a head and a witness in each scan.

A takeover writes an entry if the tail sets an alarm. So while the tail has such a record, the fired entry is deleted without a checkpoint. The record must be uploaded,
because a declared loss could otherwise take it, and with it the only wake-up of a distant alarm. The head then names an entry that is gone, so a takeover stores the time of its own entry.
If the repair of a damaged segment gives up all of an object's records, no drain visits it. Only its head still names it, so the repair reads all heads after it has
closed the log, and writes the entries. A late entry for every such object, as a backstop, would have cost PUTs all the time and still have delayed the alarms.

Indexing a running object's alarms minutes late was simpler, but would delay them by as much after a crash.
