# Syncing the journal: O_DIRECT or fdatasync

## Problem

Each commit waits for one synced write on two disks. The file is zero-filled beforehand, so that a
sync writes no metadata. The write can bypass the page cache (O_DIRECT and O_DSYNC, one system call)
or use it (write, then fdatasync).

## Options

Both are in `BlockWriter`, behind `--sync-mode`. One writer through `FileDisk`, on ext4 and a virtio
disk, three alternating runs, with a load average of about 6 from other work. Times are in µs; CPU
is that of the disk thread for one write.

| Write | Mode | p50 | p99 | CPU |
|---|---|---|---|---|
| 4 KiB | direct | 184, 169, 157 | 533, 382, 347 | 123, 98, 93 |
| 4 KiB | buffered | 196, 173, 175 | 442, 439, 406 | 111, 107, 111 |
| 64 KiB | direct | 203, 195, 150 | 440, 407, 332 | 108, 106, 89 |
| 64 KiB | buffered | 196, 211, 152 | 369, 435, 324 | 110, 129, 93 |
| 1 MiB | direct | 344, 404, 416 | 563, 992, 1,160 | 140, 176, 154 |
| 1 MiB | buffered | 463, 624, 554 | 855, 2,820, 1,083 | 268, 338, 295 |

Through a cluster of three nodes, with the generator and the emulator on the same 8 cores of a shared
machine (`bench-local`, 4 GiB heaps). Each cell is the range of three alternating runs.

| | Direct | Buffered |
|---|---|---|
| 2,500/s: p50, p99, ms | 0.7–1.7, 4.1–6.5 | 0.8–1.2, 2.4–9.0 |
| CPU, µs a write | 1,090–1,332 | 1,205–1,373 |
| 50,000/s: CPU, µs a write | 95–97 | 92–95 |
| Saturation, 1,000/s | 143–181 | 167–175 |

## Choice

Direct is the default. Up to 64 KiB the two differ by less than the runs do. At 1 MiB direct takes
about 70% of the time and half of the CPU. It also leaves no dirty page behind after a failed sync,
which a later read could take for durable data. Buffered is the automatic fallback where the file
system has no direct I/O.

The expectation was that direct would win clearly on small writes, with one system call instead of
two. It does not: about 100 µs of CPU goes into each synced write in either mode, whatever its size
up to 64 KiB. So the number of syncs matters here, not their kind.
