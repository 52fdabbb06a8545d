# What the journal writes, and zero fill that falls behind

## Problem

Three nodes wrote 170 MB/s to disk for 19 MB/s of payload, in the first half minute of 75,000 `whiteboard` writes/s. Counters showed the parts, in MB/s:

| Load, seconds measured | Entries | Synced writes | Zero fill | Times that the journal lacked a file |
|---|---|---|---|---|
| `whiteboard`, 30,000/s, 30 to 94 | 10 | 62 | 31 | 0 |
| `whiteboard`, 75,000/s, 30 to 90 | 26 | 96 | 22 | 0 |
| `simple`, saturation, 10 to 40 | 199 | 608 | 158 | 2,539 |
| The same with touched heaps, 10 to 30 | 238 | 723 | 316 | 25,511 |

Synced writes are three copies, and one repeated block for each sync. Zero fill equals the three copies while the logs grow, and falls once files
are reused: at 75,000/s it was 22 of a possible 77. At saturation it competes with the syncs and loses, and then commits wait for zeros.

## Options

- **More spare files** only postpone the wait while the logs grow. Not built.
- **No zero fill** makes every sync into a new file update metadata, which doubles a small sync. Not timed again.
- **End the fill early**, once the journal has written half a file since it began, and leave a hole. That happens only when syncs are large.

One writer made syncs of 1 MiB through ten files of 32 MiB, on a busy machine, in three alternating runs:

| | Waits for a file | Time waited, ms | Total, ms |
|---|---|---|---|
| Whole fill | 2; 1; 7 | 10; 27; 89 | 812; 1,072; 1,177 |
| Early end | 0; 0; 0 | 0; 0; 0 | 744; 885; 987 |

## Choice

The early end. It was not timed in a cluster. A disk that is full may then fail a write instead of an allocation, which the journal treats like any failed write.

## No fill while syncs are large

The early end still wrote 158 to 316 MB/s of zeros at saturation. Three concurrent `dd` processes with synced writes of 1 MiB each wrote 610 MB/s into new files
and 780 MB/s into written ones, so a fill and an overwrite together give 340. A new file therefore gets no fill while the syncs average 128 KiB or more.
That threshold was not tuned. At 75,000 `whiteboard` writes/s a sync has about 25 KB.

`simple-saturation`, 15 s after 12 s, two alternating pairs during which the CPUs waited 96 s for the host:

| | Writes/s | Confirm p99, ms | p99.9 | Slowest |
|---|---|---|---|---|
| Early end | 600,000; 676,000 | 237; 153 | 577; 291 | 978; 598 |
| No fill | 673,000; 706,000 | 142; 141 | 195; 211 | 280; 246 |

Both pairs are better, but the difference in throughput is within this host's noise, and the second build also had huge pages for a heap of its initial size, which [was dropped](write-budget.md).
After a burst, the small syncs of the next file or two update metadata.

**Wrong guess.** I took the disk for the limit of saturation. With journals on tmpfs a quiet host gave 828,000 writes/s, and on the disk 856,000 with other compiler options.
