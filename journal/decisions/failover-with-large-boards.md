# Where a failover's time goes with large boards

## Problem

The benchmarks' boards had about 200 KB. Real ones are estimated at a median of 300 KB and a mean of 2 MB, and every activation loads
the whole state. No benchmark showed what that costs, so nothing could show a gain from loading on demand.

## The benchmark

The profile `mixed` fills its boards first, and lets clients join, reload and return. `tenure bench-crash` kills one of three nodes, and
joins each board's times at its clients with the emulator's trace of that board's requests. Three things had to change for it:

- **A state that overlapped writes was not checked,** and neither were a subscriber's changes after a second state. Both are common here.
  The generator now keeps each confirmed write's effect by position, and checks every state and every span of changes.
- **Latencies were grouped by a board's first owner,** over the whole run. They are now split at the crash, by the owner at that time.
- **Totals of requests cannot show what precedes a board's first write.** The emulator can now list single requests.

## The table

Commit `41d4994c`, which loads whole states. Three nodes with 4 CPUs each, 2,100 boards, 7,875 writes/s, the `s3` latency profile, and a kill
after 180 s. That is half the boards and half the CPUs of `bin/benchmark mixed-crash`. Each column is **one run**; the two ran side by
side on one 32-core machine. No check failed in either, of about 19,000 states each.

| | Heaps of 12 GB | Heaps of 4 GB |
|---|---|---|
| All boards; the failed node's | 3.9 GB; 702 with 1.4 GB | 3.0 GB; 714 with 1.1 GB |
| Confirmations before the crash: p50, p99 | 1.9, 4.5 ms | 1.9, 4.4 ms |
| The failed node's boards in the next 20 s: p99, slowest | 428, **1,078 ms** | 477, **1,149 ms** |
| The other boards: p99, slowest | **95**, 266 ms | **179**, 347 ms |
| The limit of the slowest write | 370 ms | 370 ms |
| Boards with a waiting write | 106 | 94 |
| Their GETs before it is confirmed: median, 90%, most | 4, 6, 29 | 6, 9, 30 |
| Their bytes: median, 90%, most | 0.16, 1.9, 27 MB | 0.29, 2.8, 25 MB |
| Blobs read in the 20 s | 1,297 with 793 MB | 1,628 with 667 MB |
| Hibernations; subscribers that got the whole state again | 38; 5 | 445; 30 |

The limit is that of [small boards](failover-in-steady-state.md#the-floor): three sequential PUTs, and the slowest of about a hundred parallel requests.
A stroke needs no stored key, so the boards' size adds nothing to it.

Milliseconds from the crash until half, 90% and all boards had finished a phase:

| Phase | Heaps of 12 GB | Heaps of 4 GB |
|---|---|---|
| The last write of the failed node's lease before its drain | 184 | 285 or later |
| Waiting boards: head read | 77, 555, 1,386 | 78, 553, 1,393 |
| Waiting boards: blobs read | 198, 675, 1,573 | 294, 927, 1,651 |
| Waiting boards: a socket attached | 516, 859, 1,615 | 504, 973, 1,838 |
| Waiting boards: the write confirmed | 554, 1,055, 1,622 | 647, 1,153, 1,988 |
| All boards: head read | 866, 1,437, 17,062 | 862, 1,701, 17,842 |
| All boards: a socket attached | 1,235, 1,856, 17,137 | 1,190, 2,041, 17,957 |
| All boards: the claim stored, for which no write waits | 6,280, 7,700, 17,108 | 6,489, 11,289, 17,888 |

The two survivors' 8 cores, until 90% of the boards were attached (2.0 and 2.25 s):

| Cores | Heaps of 12 GB | Heaps of 4 GB |
|---|---|---|
| JIT compiler | 2.2 | 1.3 |
| Shards | 1.8 | 1.5 |
| Decoding states | 1.1 | 0.8 |
| Garbage collector | 0.5 | 1.0 |
| Sending and receiving: the log's loop, the S3 client, HTTP | 1.0 | 1.0 |
| Disk threads | 0.2 | 0.2 |
| All threads: running; runnable without a core | **7.0; 8.4** | **5.9; 7.1** |

## What it shows

- **The survivors are busy, not waiting.** Half of the waiting boards had their blobs after 200 to 300 ms, and were attached only after 500 ms.
  Threads waited longer for a core than they ran. The other boards' p99 is 21 and 40 times its normal value, against an aim of 2.
- **Most of that work is for boards that nobody writes.** The waiting boards read 134 and 96 MB, of 793 and 667 MB.
- **The last waiting boards were not the largest.** The last five of each run had 12 KB to 4.6 MB. With one exception, their write was scheduled 1.1 to 1.5 s after the
  crash, while their board still waited among the idle ones, and was confirmed 80 to 750 ms later. The tail is waiting for others.
- The times of 17 s are heads that nobody read earlier, probably because the board's only participant was offline. The benchmark does not record that.

So a deferred load has to take the idle boards' downloads and decoding out of these two seconds. Faster reads of the waiting boards would gain little.

## What went wrong

- **The first attempt, at full size, gave nothing.** It had not finished its read-back within the 350 s that it was given. Allow ten minutes.
- **The live boards shrank during both runs,** to means of 1.9 and 1.4 MB. Prepared boards opened in the order in which their fills ended, so the
  largest never replaced closed ones. That is fixed, and the table has not been repeated.
- **The heaps of 4 GB were therefore not full:** states took 25% before the crash, and 38% after it. The stalls of 13 to 19 s that an independent
  test found at 46% did not occur. `bin/benchmark mixed-crash --node-java-options=-Xmx6g` has that fill, and has not been run.
