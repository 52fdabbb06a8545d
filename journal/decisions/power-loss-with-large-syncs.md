# A power loss while journal files have holes

## Question for a cluster

While syncs are large, [new journal files get no zero fill](journal-zero-fill.md), so each sync also has to store metadata. The simulation does not run `FileDisk`, one machine cannot lose power,
and the earlier power losses had 2,500 writes/s a node, at which files are filled. Do three machines keep every confirmed write if they all lose power while they write into holes, and the bucket refuses writes?

## Method and result

Three nodes of 4 cores on c983abc8 took `tenure bench --rate 50000`. Their disks were limited to 150 operations a second, which made syncs large: at each power loss, the current journal file had 11 to 21 MiB of its 32 allocated.
The bucket refused writes for 3 s before each one. The machines keep `O_DIRECT` writes, so the nodes ran with `--sync-mode buffered` before the first two, and with the default before the third.

All nine logs closed as complete. 2.75 million writes were confirmed, the generator read every board back and found no violation, `verify` passed, and `losses` listed none.
The generator exited with 1, because it skipped 5 million writes that those disks could not take. Its slowest write took 207 s: a sync took 130 ms, and after repeated crashes a board is on probation, with several commits for each batch.

**Control.** With a preloaded library that makes `fsync` and `fdatasync` do nothing, one power loss left no usable disk, and all three recoveries waited. So the test can fail.

## A wrong guess

In that run the images of running objects were refreshed without a pause, and I took them for the cause of the slow syncs. A change that gave refreshes a quarter of the disk's time passed a simulated test.
On the same machines at 20,000 writes/s, in three alternating pairs, a node made 538 to 1,016 syncs in 20 s without it and 338 to 1,000 with it. That is no gain, so it was dropped.
With 500 operations a second and `whiteboard` at 2,500 writes/s a node, refreshes are 1 to 3 a second, beside about 190 syncs.
