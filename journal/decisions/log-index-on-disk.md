# A log's index on disk

## Problem

A failover's tails came from the followers' heap. What had left the heap was read by scans of the segments, each of which kept half a log limit:
about 40 scans for a backlog of 19 GB. A start read the whole journal. That tied the log's length to the heap, and the length decides how often objects
checkpoint ([bucket requests](bucket-requests.md)).

## Options

The figures are estimates for 25,000 whiteboard writes/s a node and a log of 2.5 GiB, whose tails hold about 3 million records.

| Option | Cost |
|---|---|
| A journal position for each record | 50 to 100 MB of heap for each log, and 3 million random reads in a failover. |
| One pass over the journal at the close | Nothing while all is well, but 7.5 GB to read before the first tail, because three logs share the files. |
| Compact blocks in the heap | 3.5 GB of a heap of 16, and nothing for a restart or a backlog. |
| Trim the journal at the uploaded end, and keep only sorted files | The shortest restart. But the salvage after a damaged segment needs the entries by offset, so a rule would change. |
| Sorted files beside the journal | 14 MB/s more of writes a node, and about 40,000 reads of 20 kB in a failover. Chosen. |

## Decision

The index already consisted of blocks in the heap. Beyond 512 MiB, the earliest are merged into a file of about 32 MiB that has each object's records together.
Only its directory stays in the heap. A log below that size behaves as before, and writes no file. The owner's own copy is indexed only if it has no followers,
which saves a third of the writes.

The files are caches. A log has one writer, so a file is right for any later process, and needs no ordering with the journal or the lease. Each slice has a checksum.
They are written through the page cache, from which a failover reads them, and synced after each MiB, so that a journal sync does not wait behind a whole file.

A start needs the positions of the journal's entries, but not their content. One summary file lists those of the journal files that have left the heap. Damage in such a file is
found when it is read, as it already was for entries that a running process had evicted.

An outage's backlog is not indexed while it grows, because that would shorten the outage that the disks can hold. If its owner fails, it is indexed in one pass at the close.

## What was kept

The plan was to delete the partitioned scans. But after an outage that filled the disks, and a restart of all nodes, no disk has room for an index, and none gets room before a drain.
The scans remain for that case, and for files that cannot be read.
