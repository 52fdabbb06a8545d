# Each running object has an image

## Problem

After a power loss of 60 nodes, they returned on their own disks and read 10.9 GB of history. That takes the bucket 22 to 36 s, and the target for the whole restart is 14 s.
Only a release and a hibernation wrote an image, so no live board had one.

## Options

A restart reads the head anyway (R22), and the tail is in the local journal. What it lacks is the state at the end of the manifest's blobs.

| Option | Result |
|---|---|
| An image with each snapshot | The chunks after it still come from the bucket, and only about 1 checkpoint in 9 has a snapshot. An object that was loaded or moved here has none for many minutes. |
| An image with each checkpoint | The same gap for loaded and moved objects, no retry after a purge, an expiry or a full disk, and a burst whenever checkpoints have one. |
| A write-through cache of blobs | It needs no encoding, and its writes never exceed the uploads. But a moved object arrives as a state, so its blobs would have to be fetched just for the cache. A load replays all chunks, and erasure needs a second mechanism. |
| **One condition, checked in each maintenance pass: the image is in the history, at or after the last blob** | Chosen. It covers every way in which an image becomes stale or missing, and reuses the files, the index, R13 and the erasure of images. |

Only the last was built, because each of the others fails for moved objects.

`ImageRefresher` writes one image at a time, at 8 MiB/s of uncompressed state and at most 32 files a second, so 667 boards take under a minute. Evictions have their own queue.
An object without blobs needs no image. A state above 4 MiB waits for records of half the excess, because a checkpoint of 8 MiB would otherwise rewrite a state of any size.
A refresh ends when memory is short, starts only while 1 GiB of the disk is free, and evicts no image that is younger than 10 minutes, which would loop if the capacity is too small.

A load from an image waits for the index, reads without a sync on the disk's read threads, and has its own 16 slots in each shard, urgent loads first.

## Results

`bin/simulate overload restart --seconds 90`, three seeds, with and without the refresh and nothing else changed:

| | Slowest write | First writes: p50 | p90 | MB in 90 s |
|---|---|---|---|---|
| Without | 35.5, 36.6, 54.2 s | 12.1, 13.3, 19.7 s | 21.7, 25.8, 30.4 s | 2,492, 2,632, 2,973 |
| With | 8.9, 9.7, 9.9 s | 1.4, 1.8, 2.0 s | 5.8, 6.1, 6.2 s | 1,427, 1,469, 1,444 |

In the first seed, 50 reads of history remain for 4,000 boards. An image follows its checkpoint by at least a maintenance pass.
On 60 machines the restart read 0.2 GB of history instead of 10.9. One real node with 867 boards read 1.7 MB of heads, witnesses and blobs instead of 34.7.

**Cost.** That node wrote 443 images in 200 s at 2,500 writes/s. Over the last 100 s, the image disk's thread took 0.35 s, and the background threads 3.17 s against 3.12, of about 40 s for the process.
Encoding 616 images with 78 MB takes 0.28 s. This machine was shared, so the effect on p99 was not measured here.

**A cold JVM** decodes those 616 images in 0.59 to 0.67 s of CPU, and a warm one in 0.1. In the real node, all threads that load took 2.1 s beside a profiler, against 2.85 s from the bucket.
Replaying tails was 31% of that, decoding the journal 22%, checking tails 16%, reading them 14%, and decoding images 7%. The compilers took 5.7 s. No method stands out.
Fresher images could save only the replay, at several times the disk writes, so they were not built.

## A zone's loss

Those states come from the bucket. The parts and chunks of one load are fetched in parallel, so they are one round trip, and another for each level of index pages. In the simulation a board takes 0.8 reads and 0.28 MB.
A snapshot at an eighth of the present minimum, or a quarter of the state's size, was tried there:

| | History read: MB | Slowest write | History PUTs in 30 s of steady state |
|---|---|---|---|
| Present | 389, 360, 382 | 6.2, 6.1, 7.0 s | 282, 307, 308 |
| More snapshots | 323, 361, 351 | 5.4, 6.5, 6.1 s | 522, 521, 497 |

That is 8% fewer bytes for 70% more uploads of history, so the thresholds stay.

## Wrong guesses

- The first version gained nothing for a board that was being written. Its image ends in the tail, and the prefetch knows only the head, so it ignored the image and read the bucket.
  The first test passed because its images were exactly at checkpoints. A prefetch now loads such an image, and the load with the tail validates it (`ImageRefreshTest.usesAnImageThatEndsInTheTail`).
- Moves were suspected of leaving large heads. A move checkpoints first, and a restart's heads average 1.4 kB in the simulation. The large ones were claims, which each lookup read again.
- The 7,000 slow turns of the restart on 60 machines looked like slow loads. Of the logged ones, 92% were in `onMessage` and 3 in `onActivate`; a turn's time includes its wait for a late loop.
