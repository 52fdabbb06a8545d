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

The first attempt doubled the target to half of the log's limit of 1 GiB. One run at 75,000 writes/s then stalled for 4 s at second 98, which is when the log reaches 1 GiB if its floor never moves.
An object lagged the target by up to half as many batches as lay above it. A cold or starved node writes fewer and larger batches, so that lag could cover more than the remaining half
of the limit. At the limit all objects checkpointed at once, while writes waited. This follows from the rule and the time; that run kept no trace, and its host was disturbed.

## A longer log, paced by bytes

A board of `whiteboard` writes in bursts, about once in 53 s. With a checkpoint T seconds after its earliest record, that is about 267 / (T + 45) heads for 1,000 writes, nearly as many chunks,
and 0.3 snapshots. The goal needs T = 250 s, or 2.5 GiB of log at 25,000 writes/s, which the [index on disk](log-index-on-disk.md) allows.

| Option | Result |
|---|---|
| Heads that hold 512 KiB of records, and T = 160 s | The same count by that estimate, but a claim uploads as much, and the heads stay in the heap. Not built. |
| A fixed phase for each object | Even by construction, but a deferred witness then holds its record for two rounds, which doubles the log. |
| A fixed target of 2.5 GiB | A node with a few busy objects would write index files, and save nothing. |
| 512 KiB for each object with records, from 427 MiB to 2.5 GiB | Chosen. The requests for each byte written are then the same at any number of objects. |

An object is due when the log has grown by the target since its earliest record. Its first checkpoint is early by its own fraction, so the first round has the pace of the later ones.
Removing the target in whole segments was a mistake that two random seeds showed: the floor moves by segments, so a log could fill while no object was due. It is back, at 1.25 targets.

| For 1,000 writes, at a sixteenth, seconds 300 to 440 | Heads | History | Witnesses | Wake-ups | Total |
|---|---|---|---|---|---|
| With a 2 s debounce alarm on each board, one run | 1.04 | 0.95 | 0.18 | 0.13 | 3.44 |

Leases, segments and listings are 1.11 of that total, and an estimated 0.2 at the full size, which gives 2.5. The benchmark reopens boards whose claims are kept.
A service that opens other boards each time pays four PUTs for each, about 1.3 more.

**The long log is behind `--long-log`, and off by default.** One run of `whiteboard-partitioned` with it, at 75,000 writes/s and from second 230 to 275, made 2.26 PUTs and LISTs for 1,000 writes.
Its confirm p99 was 21 ms, and most seconds were above 15 ms, where earlier runs with the short log had 8 and 12 ms on quiet hosts. It had no paired run. The log's loop was late by 10 ms at p99.
One cause is removed but not timed again: each eviction counted the records of 32 MiB on that loop. The other suspects are 50 MB/s more on the shared disk, and a heap that still grew.
A board's tail also grows from an estimated 20 kB to 120 kB, which its claim uploads in a failover, and that has not been timed. Latency is the main job, so the default should change only after both are measured.

## Idle objects keep their claim

Hibernation already kept a claim and wrote an image, for objects with sockets on a full node. Idle objects now use it after their checkpoint, which may need the state for a snapshot.

The bound of 4,096 claims a node follows from the drain: each takes two PUTs, 64 at a time, which is an estimated 6 s. At the bound new idle objects are released, not the oldest claims.
An eviction keeps the claim too, unless a snapshot is due. That needs no ordering, and the releases come at the pace of the arrivals. Boards of `whiteboard` have sockets, so this changes its count little.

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

## A move's witness

The deferral changed the draws of `MoveStallTest`, whose slowest stall then exceeded its bound. That was no regression: seeds 1 to 6 failed four times without the deferral, and three times with it.
The stall held a GET of the witness, and the sender's write of it often made the target read and write again.

| Virtual time, seeds 1 to 6 | Median, ms | Slowest, ms |
|---|---|---|
| Without the deferral | 136 to 152 | 230 to 308 |
| With it | 118 to 144 | 196 to 392 |
| The sender writes its witness 300 ms later | 118 to 132 | 226 to 328 |
| And the target reads it before the stop | 88 to 98 | 124 to 230 |

## The bill of 0.3.0

The bill of 0.1.0 was $6,720 a month at constant peak. It had no witnesses, and counted only the bucket. With 7.3 PUTs and LISTs for 1,000 writes, the bucket costs $14,200, and replication between zones adds $5,400.

No benchmark reports the clients' bytes, so nftables counters on the client ports measured them once, on `tenure dev` under `tenure bench --profile whiteboard --rate 2500`. In 60.5 s, 151,148 writes took
301 MB to the clients and 91 MB from them, with headers, cursors and openings: 1,992 and 605 bytes a write. The CPUs were busy, which lengthens frames, so an idle machine sends somewhat more headers.
At list prices that traffic costs more than the machines, the bucket and replication together.
