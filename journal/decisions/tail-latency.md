# The tail at 150,000 writes/s

## Problem

A typical second had a p99 of 6 to 11 ms, and about every 30 s one had 32 to 247 ms. A p99 is set by the
slowest 10 ms of each second, so one stall of a few milliseconds on any of three loops decides it.

## Method

A temporary thread sampled the loop's stack whenever an iteration was older than 0.5 ms, and each
iteration over 1 ms logged its wall time and its CPU time. The CPU time made a busy machine usable: it
separates what the loop computes from what it waits for. Options were switched every 2 s inside one
running load, so each got several seconds of the same cluster. Those figures are from an idle 32-core machine.

## Stalls on the loop

In 37 s at 40,000 writes/s, iterations with over 1 ms of CPU added up to 1,446 ms on three nodes before the
first three changes below, and to 341 ms after them (one run each, on a busy machine). What remains is mostly class loading and the
linking of lambdas on first use.

| Cause | Stall | Change |
|---|---|---|
| The log's entries were one `ArrayList`. Growing or trimming it copies up to a million references, each through ZGC's barriers. | 16 to 27 ms | Pages of 512 entries (`EntryPages`). |
| A lease renewal ran the JSON codec four times on three loops. At one call in 3 s it is never compiled. | 1 to 6 ms, about 200 of the 1,446 | Notices to peers are binary. The bucket keeps JSON. |
| Completing an upload summed the weights of entries that had left the cache. | about 50 of the 1,446 | Summed with the compression, off the loop. |
| All busy objects have records in the oldest segment, so they all checkpointed in one tick. | not timed alone | Each lags the target by its own fraction. |
| An object's record buffer doubled up to 4 MiB. | not timed alone | Runs of 128 KiB. |
| The watchdog replaced a loop thread that was only preempted: 46 times in about a minute on a busy machine. | not timed alone | It now needs a blocked thread or CPU time; 1 to 3 times a minute. |

The lag had a bug that the simulation found within the hour: a full log does not grow, so an idle object
inside its lag held the floor for 10 minutes. There is no lag while the log is full.

## Deleting journal files

After a drop in load, one second sometimes had a p99 of 30 to 60 ms. The unneeded journal files are then
deleted together, on the thread that syncs, and each `unlink` of 32 MiB took 6 to 11 ms in a probe. A file is
now unlinked while it is open, and another thread closes it, which is when its blocks are freed.

## System calls and wake-ups

p50 in ms at 150,000 writes/s. Each figure is the median of 4 to 8 seconds, and each column one cluster.

| | A | B | C | D |
|---|---|---|---|---|
| Replication and forwarding on separate connections | 2.11 | 2.02 | 2.61 | 2.33 |
| On one connection | 2.02 | 1.56 | 2.33 | 2.10 |

One connection stays. Its cost: a large state transfer to a gateway delays replication to that one peer
by at most the link's window of 4 MiB, while the other follower commits.

- **Gateway threads.** One thread that never slept gave p50 1.3 to 1.4 ms, two 1.5, and four 1.7 to 2.1. Each
  sleeping thread costs the loop a wake-up in each iteration. The whiteboard profile needs three on 8 cores,
  so the count stays. Letting them poll was not worth its CPU (`batching-delay.md`).
- **A core for each hot thread, all polling,** gave p50 1.1 ms and a p99 of 1.8 ms in its best seconds. Its worst
  were 30 to 140 ms, probably because new threads inherited the loop's single core. Pinning is not in the
  product: a node cannot know which cores its neighbours use.
- **Polling in the disk thread** and **yielding while polling** changed nothing beyond the noise.
- **Reading client sockets at most every 0.5 to 2 ms** at saturation gave 20 to 37 µs a write against 25 to 35.
- **Collectors with huge pages and compact headers.** Generational Shenandoah had the same tail as ZGC and
  saturated at 416,000/s against 478,000. G1 with a 64 MiB young generation had p99 36 ms.
- **The emulator's data in memory** instead of on the journals' disk: no clear difference in a run of a minute.

## Wrong guesses

- I took the slow second in every 30 for the kernel's write-back of the emulator's files. The expiry here
  is 600 s, so it was not that timer. I then took it for the checkpoint burst, and the long run below shows
  that removing the burst was not enough.
- I read 150 ms/s of run-queue delay in the disk thread as threads stacked on one core. It is about what
  three wake-ups for each sync cost on a virtual machine.
- My first gateway spin never started, because it missed the input that ended a sleep. Two series said
  "no gain" about an option that was off.

## Left

Nearly every second has one sync of about 4 ms on the disk that the three nodes share. I did not find out why.

The changes helped short runs, and not the long one. Over 15 minutes on b782b39, the median second had p99 5.6 ms, but 81
seconds had 20 to 561 ms, and the whole run had p99 112 ms. The earlier run of 7 minutes had 41 ms. No board moved, and the
generator's lag stayed under 15 ms. Untested suspects: write-back of the emulator's 30 GB, which starts by volume too,
discards after deletions, and collections of the old generation. All my traces were of about a minute, too short for
any of them. The next step is this run with the emulator on another disk, and the nodes' sync and GC times by second.
