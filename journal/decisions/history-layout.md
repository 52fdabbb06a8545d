# History layout: heads, chunks and the index

## Problem

A cold open must cost the same after ten million writes as after ten. A board's session (open, a few edits,
release) must cost few PUTs, as the budget is 2.5 per 1,000 writes. Old states must be found by position and
by time without a listing, and uploads that lost a race must be collectable although their writer may only be
paused.

## Inline records

A small chunk stays in the head. Simulation, 20 boards opened 20 times each, with a log-normal number of
200-byte writes per session (median 20), S3 latencies, images off:

| Inline limit | Head PUTs | Blob PUTs | Blob GETs | Open p50 |
|---|---|---|---|---|
| 0 | 810 | 432 | 1,736 | 78 ms |
| 8 KiB | 813 | 211 | 1,412 | 78 ms |
| 32 KiB | 807 | 86 | 778 | 76 ms |
| 128 KiB | 811 | 27 | 176 | 75 ms |

I chose 32 KiB. The claim and the release are the floor, and 32 KiB is within 11% of it. The owner keeps the
inline records in memory to write the next head, so 128 KiB would buy 7% of the PUTs with four times that memory.
I expected the open to get faster too. It does not, because blobs are read beside the claim's PUT, which is slower.

Not built: packing a chunk and a snapshot into one blob. It would save a PUT only in the checkpoints that store a
snapshot, and would keep a superseded snapshot from being deleted.

## The index

Options: a linked list of chunks (a scan), keys that sort by sequence and time (a LIST per lookup, and orphans
look like members), or an append-only tree whose right edge is the head. I built the tree. Blob ids are drawn
before the upload, so pages go up in parallel with their chunks. With 16 entries a page and 10,000 checkpoints,
the head stays under 3,000 bytes and a lookup by time takes 4 GETs (`HistoryPropertiesTest`).

Each entry carries the running maximum of the record times, so the search stays monotonic when a clock steps
back. The price is that a clock that ran ahead hides later writes from lookups by time until that time has passed.

The epoch table was the other unbounded part. It needs no archive: "epoch <= e and sequence <= s" is monotonic
along a history, so the same descent answers R15 exactly. The head keeps 128 epochs as a cache.

## Snapshots

"A snapshot when the chunks outweigh the last" does not bound the chunk count: a 50 MB board with small
sessions would collect 1,500 chunks of 32 KiB first. So a count also forces one. Keeping all of those would store
50 MB for each 640 KiB of writes, so a forced snapshot is deleted by its successor. Readers repeat a failed read
if the head has changed meanwhile.

## Orphans without clocks

The usual rule, "delete what is unreferenced and a day old", loses data when a writer is paused for a day
between its upload and its CAS. Here each blob's key holds the revision of the head that its writer read. Only the
CAS that replaces that revision can adopt the blob, and a retry uploads again. Once the head is past that revision,
an unreachable blob is garbage for good.

## Restore and salvage

A restore of a 50 MB board exceeds the transaction limit, and several logged records would not be atomic. It is
done as a release: the object stops, and the releasing CAS adds the difference. That needed nothing from the actor
or the gateway, since clients resume by position after any release.

## Import format

JSON Lines, one object per line, because an object is the unit that one CAS creates; that also makes a rerun the
whole resume mechanism. Of 54 generated variants of a sample file (encodings, line ends, wrong types, extra and
missing fields), none was misread: names and text are taken byte for byte, and 17 were refused with line and cause.
An empty file passed as a successful import, and is now an error.

## Requests under the whiteboard profile

Three real nodes at 2,500 writes/s in all, over ten minutes (1.5 million writes):

| Requests | Count | Per 1,000 writes |
|---|---|---|
| Head PUTs | 1,768 | 1.18 |
| Chunk and snapshot PUTs | 1,149 | 0.77 |
| Segment and lease PUTs, LISTs | 3,191 | 2.13 |

The last row is 1.77 a second per node whatever the load. At 2,500 writes/s a node that extrapolates to 2.65 per
1,000, which misses the target of 2.5; at 25,000 a node, to 2.02. The median chunk was about 100 KB compressed, so a
larger inline limit would gain little. What is left is the checkpoint of every live board each ten minutes, which
only a longer log would make rarer. A later run at 2,500 a node gave 3.37; see [failover](failover.md).

## Three million objects

One run each, with 200-byte boards, the emulator without latency, and a load average of 45 to 95 on 32 cores:

| Command | Time | CPU |
|---|---|---|
| `import` (824 MB file; 12 s of it is the check) | 290 s | 1,150 s |
| `verify` | 290 s | 1,062 s |
| `export` | 257 s | 1,141 s |

Each is one request per object, at about 10,000 a second. `list` makes the same requests, and was not timed.

## Retention

All history is kept by default: a restore is only as good as the oldest write that remains, and nothing can undo a
cut. `--history-retention` cuts at a permanent snapshot, so the rest stays restorable without rewriting a chunk.
