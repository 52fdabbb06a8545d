# The backlog of an outage stays on disk

## Problem

A write takes about 423 bytes of log. At 10,000 writes/s a node, 75 minutes are 19 GB, and the heap held that four times: the own log,
two followed logs, and each object's records for its next checkpoint. The limit of 1 GiB stopped writes after about three minutes. A node also loaded its whole
journal into the heap, and a recovery a log's whole unshipped part.

## Decision

| Holder | Now |
|---|---|
| A copy | The heap caches its latest entries. An index of extents, each up to 2 MiB of a journal file, locates the rest. It replaces the files' maps of end offsets, so a commit extends one extent instead of updating a map. |
| The loader | Caches the newest files that fit, and indexes the others. The refusal to start is gone. |
| A recovery | Pauses its transfers at a segment's worth, and uploads that before the quorum. Any entry may be in a recovered log, and a vote still counts only after its last page. |
| An object's records | Spill files, only while a backlog exists. Readers of a history see them as runs that load asynchronously. |

The fixed limit stays while the bucket works. Without it an overload would grow the log, and so the next recovery, until the disk is full.

## Why objects do not read the journal

The first plan had no spill files, because the journal has the same bytes. But a checkpoint needs one object's records, and those are one in
each frame, over the whole outage. The figures are estimates for 45 million records.

| Option | Cost |
|---|---|
| A journal position for each record | 360 MB of heap, and 45 million random reads. |
| Replay the log into the objects after the outage | No second copy. But until the replay ends no object can move, be released, or serve a resume, and every user of a history needs that state. |
| Stage real chunks on disk | A chunk's key holds the head's revision, which is unknown until the outage ends. |
| Spill files | A third more disk during an outage. Chosen. |

Spill files need no durability. They are deleted as the floor passes, and a failed read ends the incarnation.

## What remains slow

- A dead node's backlog is served by scans of its segments, each of which keeps half a log limit. The reads grow with the square of the backlog: about 40 scans for 19 GB.
- A restart reads the whole journal before the node answers a seal.
- A rolled-back release loads the journal into its heap.

## Wrong guesses

- Trimming uploaded entries seemed enough for small followers. In an outage nothing is uploaded, so that path is deleted.
- The log's size was first taken from the extents. A partly trimmed extent counts whole, which could hold a small log above its limit for good; the uploader's exact sums decide.

## The 75-minute outage

`fault-run outage --outage 75m --nodes 4 --direct-sockets --rate 1000`, with heaps of 3 GiB, passed in its one full run: 4,591,653 confirmed writes, no violation, and all 467 boards in the bucket equal to their
confirmed writes after every disk was wiped. One node and its disk were lost two minutes before the end. The survivors' backlogs were 380 to 490 MiB each, against a log limit of 192 MiB, and were in segments 232 s after the outage.
The lost node's boards waited 281 s in all.

All processes shared two CPUs of a busy machine from minute 15 on, so the times say little. The build preceded the [index on disk](log-index-on-disk.md), which replaces the first two items under "What remains slow".
