# Sorted runs, and a state in layers

**Status.** `storage.run` and `storage.state.LayeredState` are built and tested. No object uses them, and nothing is stored in this layout,
so it can still change. [How to connect them](#how-to-connect-it) is below.

## Problem

An activation loads the whole state, and a snapshot can only be read whole. So [a failover is busy with boards that nobody writes](failover-with-large-boards.md),
and no object can outgrow the heap. A copy-on-write tree would read a leaf for each replayed write. A log-structured merge tree replays without reading.
RocksDB assumes local files, SlateDB brings its own manifest and fencing, and neither runs in the simulation.

## Design

A state is a memtable over immutable layers: memtables that wait for their flush, a `PendingLayer` that is still loading, and runs.

- A **block** has 16 KiB of entries: key, flags, position, value. It is stored as one zstd frame for each 64 KiB, so a value of 8 MiB is compressed in many steps.
- A **part** is one blob with 8 MiB of entries, followed by its index. It starts and ends like an envelope, so a copy can be checked as a whole.
- The **directory** lists the parts. Indexes and the directory are blocks too, so there is one parser, one cache and one search.
- Every reference holds the CRC32C of what it refers to, from the `RunRef` down. That also detects the intact bytes of another blob.
- Keys are unsigned bytes. `Keys.encode` gives Java's order, and a database's page keys are hexadecimal, so they sort by page.

Every operation returns a `Step`: DONE, YIELD after about 0.3 ms of estimated work, MISS once it has started its fetches, or FAILED. A cursor holds the bytes that it has
fetched, so no eviction can undo its progress. A `RunSession` fails when the budget refuses it memory, and never waits while it holds some. A merge then continues from its last part.

### Where this differs from the first design

| First design | Built | Why |
|---|---|---|
| The directory is a blob. | It follows the last part's index. | A small flush would have cost two PUTs, and a cold read two round trips. Both are one now. |
| One Bloom filter for each part | One for each block, in the index | Building a part's filter is one long step, and needs the hashes of all its keys. |
| Range tombstones beside the entries | A flag on an entry: the gap before it is deleted. | They need no memory of their own, and merge like keys. A scan seeks past a deleted range in the older runs. |
| A flush writes a changed page whole. | It writes patches, and merges fold them. | The 15 bytes for each written SQL byte came from whole pages. |
| A read fetches 256 KiB, and states under 8 MiB whole blobs. | A key fetches its block, and a scan starts at 256 KiB. Runs up to 2 MiB are fetched whole. | At 80 MB/s, 8 MiB take 105 ms, and three round trips 75. |
| A flush, and then a merge | A merge takes the frozen memtable, and every tier that its result would complete. | It saves writing those runs. Not measured by itself. |

## Costs

`bin/jmh RunCost` updates records of 200 bytes, half random, and checks each read. *Keys* are put. *Pages* have 20 records, which are overwritten. *Uneven* is Zipf's law, and the
updates total three times the state, or twice at 3 GB. A flush follows 16 MiB of writes, or half the state. Each row is one run.

| State | Traffic | Amplification; after zstd | Runs: mean, most | A cold read: GETs, KB (mean, most) | A cold scan: GETs, virtual time |
|---|---|---|---|---|---|
| 1 MB of keys | uneven | 1.04; 0.50 | 2.0, 3 | 2.0, 3; 639, 744 | 1, 31 ms |
| | even | 1.57; 0.75 | 1.5, 2 | 1.5, 2; 640, 745 | 1, 31 ms |
| 1 MB of pages | uneven | 0.94; 0.47 | 2.0, 3 | 2.0, 3; 604, 709 | 1, 31 ms |
| | even | 1.41; 0.71 | 1.5, 2 | 1.5, 2; 604, 710 | 1, 31 ms |
| 100 MB of keys | uneven | 0.89; 0.43 | 3.3, 5 | 9.3, 15; 188, 306 | 45, 0.44 s |
| | even | 2.31; 1.10 | 2.5, 4 | 6.2, 11; 146, 253 | 35, 0.42 s |
| 100 MB of pages | uneven | 0.87; 0.43 | 3.2, 5 | 9.4, 15; 100, 177 | 33, 0.47 s |
| | even | 2.10; 1.05 | 2.5, 4 | 7.5, 12; 71, 126 | 31, 0.40 s |
| 3 GB of keys | uneven | 1.44; 0.70 | 6.9, 13 | 18.7, 39; 427, 869 | 840, 9.6 s |
| | even | 4.75; 2.29 | 5.5, 10 | 12.2, 24; 327, 622 | 762, 8.7 s |
| 3 GB of pages | uneven | 1.45; 0.70 | 6.9, 13 | 19.2, 39; 326, 704 | 783, 10.3 s |
| | even | 4.57; 2.25 | 5.4, 10 | 13.9, 28; 239, 506 | 672, 9.9 s |

Amplification is the bytes of all written runs for each updated byte. The chunks of the history come on top, with about 0.5 after zstd. Today's snapshots of pages take about 14 at
100 MB, where these take 1.05. That compares a real database with bare overwrites: SQLite also changes a page's header and its indexes.

A cold read takes one round trip at 1 MB and three otherwise, whatever the number of runs. With the median latency that is 31 and 75 ms; the slowest of up to 13 parallel GETs will
make it longer. It asks every run for its directory and an index, which is most of its bytes. A merge of local runs reserved at most 12 MB, and a cold scan 50 MB.

**The policy,** for 1 GB of keys and even traffic:

| Runs in a merge | All merge at | Amplification | Runs: mean, most | Mean space |
|---|---|---|---|---|
| 3 | 150% | 4.38 | 3.9, 7 | 124% |
| **4** | **150%** | **3.91** | **4.4, 8** | **123%** |
| 8 | 150% | 3.52 | 5.9, 11 | 124% |
| 4 | 200% | 3.38 | 5.1, 10 | 149% |

The differences are small, so the first design's values stay. Blocks of 4, 16 and 64 KiB stored 1.20, 1.10 and 1.08 bytes for each written one, and a cold read took 205, 151 and 158 KB.

**Speed.** `bin/jmh RunBenchmark`, for one entry of 200 bytes in four local runs: the range of three runs on an idle machine with 32 cores.

| | ns | Limit |
|---|---|---|
| A merge | 1,130 to 1,196 | 700 to 720 for zstd alone |
| A scan, with a copy of each entry | 417 to 457 | 160 for zstd alone |
| A key from the cache, with a new session and the check of its value | 3,900 to 4,500 | |
| The same from a local block | 18,900 to 20,200 | 11,500 to decompress it |
| A small board's write | 246 to 265 | 261 to 266 in `ObjectState`, which also builds its record |

A merge is within twice its limit. A scan is not, and has not been profiled. In a cached read, the searches of the blocks take the most time. A new session opens a cursor for every layer, so a turn should keep one reader.

In `RunCost` at 500 MB, merges wrote 107 to 146 MB/s. Their steps took 0.31 to 0.32 ms of CPU at the median, **1.1 to 1.5 ms at p99, and up to 26 ms.** At 3 GB, on a loaded machine, p99 was 0.8 to 0.9 ms.
The cause of the longest is not known. `CompactionJob` runs them in the background, so none delays a loop.

## The two new rules

`merges.pml` and `misses.pml` model them, with six failing mutations each. The protocol gets them with their code.

**A head reserves a merge's blob id.** Only the CAS of the revision in the id may reserve it, so a merge whose reservation loses that CAS needs a new id. Collection keeps the reserved id.
A later CAS adopts the run if the head still reserves it. A new epoch drops the reservation, and **so must a purge:** a merge of the earlier runs would bring purged values back.

**A reader that misses a blob reads the head after that,** and reports damage only if this head names the blob. It may miss again. The first design said that it then rebuilds its layers. It has to
**replay its records into a new memtable,** because the newer runs already hold some of the old one's appends. And it must stop if those runs are ahead of its own position. The model compares
sequences; the code has to ask `Lineage` whether the runs' position is PRESENT in the reader's history, and stop at a tombstone.

## Tests, and what they found

`LayeredStateTest` compares the state with a sorted map, through transactions, forks, scans that overlap writes, invalid local copies and resumed merges. Nine planted bugs each failed it within five seeds.
`SortedRunScenarioTest` runs concurrent flushes and merges on the simulation's bucket, with outages, error pages, late writes and an exhausted budget. Three fuzz targets found nothing in 45 s each.

- A scan fetched some ranges twice when two fetches of one part were in flight. A bound on the fetched bytes showed it.
- The first scenario test passed its comparisons without ever reading a run, because its clock stood still. Its list of required events showed that.
- An independent test found that a failed fetch stayed in its cursor, and failed later reads after the outage.
- It also found that each scan for the head of a queue passed all earlier deletions: 13,351 yields for 6,000 items. A scan now replaces 16 or more adjacent deletions with one range
  in the memtable, and takes fewer than 100. A fork is not changed, so it still passes those that no scan of its state has joined.
- That range names two deleted keys, and the same test found that it brought them past a purge. No scan joins deletions between `beginPurge` and the end of its merge.

## How to connect it

**Deferred loading,** which needs no run:

1. Let `ObjectState` keep its application's keys in a `LayeredState`, and its host tables as they are. Without older layers it is today's tree, and allocates no tombstone.
2. An activation creates it over a `PendingLayer`, and replays the records after the head's summary. `onMiss` makes the load urgent. The load ends with `complete(snapshot)`, or `setFailure`.
3. A turn opens a `RunSession`, and repeats a reader's call. After MISS it sets a flag in `whenFetched`, and blocks on that. The shard scans a `fork`, and posts itself a task from `whenFetched`.
4. After the load, a small board should return to one tree: replay its records since the activation onto the loaded snapshot. That also restores the `DeletionLog`, which delta snapshots need and a memtable does not keep.
5. A blind append cannot be checked against the limit of a value, nor an overwrite against its length. A transaction reads that length first, unless the memtable has the value. A replay does not.
6. A scan can change the memtable, so its owner reads `getHeapBytes` after a read too. Limits can use the stored totals plus `getMemtableBytes`. `TotalsCounter` gives exact ones, and reads the old value of each changed key for that.

**Runs:** call `freezeMemtable`, ask the `CompactionPolicy`, start a `CompactionJob`, and store its `RunRef` in the head with the blob id and the totals. Then call `replaceLayers`. Delete the replaced runs
only when no fork reads them. A long merge should not include the memtable, since checkpoints wait for its flush. `ReachableBlobs` and `Head.mayDropBlobsOf` need `listPartKeys`.

**The disk cache** is a `BlockSource`. `readLocal` reads a file synchronously, `discardLocal` follows a wrong checksum, and `fetch` wraps `BucketBlockSource`. Spill files are runs whose parts go to
that source. Without it, each session fetches a small run again, because `BlockCache` keeps only decoded blocks. A purge starts with `beginPurge`, and ends with `BlockCache.shrinkTo(0)`.

## Left

- A step can still copy one whole value, or allocate one part. For 8 MiB, expect a millisecond or two.
- A fetch that its reader has abandoned is not cancelled. A hedged range of up to 256 KiB has no reservation for its second body.
- An overwrite of an unread value copies that key's patch. That is cheap for a page, and slow for many overwrites of a large value.
- The last part does not hold its `RunRef`, which a repair would need to find a run without a head.
- The worker orders its keys by UTF-8. That differs from `Keys` only between U+E000 to U+FFFF and supplementary characters, so its scans of a large object need ranges split there.
- An `Idempotency-Key` still takes about 400 bytes. Its key and its entry in the expiry index are both in snapshots, so 80 bytes need a new stored layout.
