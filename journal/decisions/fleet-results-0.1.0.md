# Results of release 0.1.0 on 60 machines

These were the manual's figures until 0.3.0. Nodes then ran all objects on one thread. [Running 60 nodes](fleet.md) has what the run changed.

## The test machines

| Part | Machines |
|---|---|
| Nodes | 60 with 4 cores, in three zones; touched heaps of 8 GiB with huge pages, and a log limit of 1 GiB |
| Load | 40, running `tenure bench --profile whiteboard`; each socket enters at a random node |
| Bucket | The emulator with the `s3` latency profile, on 9 machines behind a proxy that splits the keys |

All are shared AMD EPYC virtual machines, whose speed varies by up to a factor of 2. Unless a row gives
a count, it is one run. The generators check every confirmation and every subscriber's changes, and
read every board back after the long runs.

**The network, and not Tenure, sets the latencies and the saturation points below.** Each machine's
packets pass a single-threaded user-space tunnel. An idle round trip takes 3 to 5 ms, within a zone or
between zones. At 150,000 writes/s a bare TCP handshake takes 39 ms, and 150 ms at p99. For latency, see
performance and failover.

## Steady load

| Nodes | Writes/s | Measured for | Confirm p50 | p99 |
|---|---|---|---|---|
| 3 | 7,500 | 5 min | 15 ms | 37 ms |
| 3 | 33,000 | 15 s | 141 ms | 613 ms |
| 3 | 45,000 | 15 s | 427 ms | 4.8 s |
| 15 | 90,000 | 20 s | 129 ms | 537 ms |
| 15 | 161,000 of 210,000 offered | 15 s | 1.9 s | 13 s |
| 60 | 30,000 | 35 s | 25 ms | 74 ms |
| 60 | 150,000 | 30 min | 159 ms | 610 ms in the median second |
| 60 | 297,000 | 10 s | 343 ms | 4.1 s |
| 60 | 395,000 of 420,000 offered | 10 s | 542 ms | 7.4 s |

The 30 minutes had 270 million writes on 40,000 of 3 million boards, all confirmed and checked, and no
lease was revoked. The bound on p99, twice that of 3 nodes at the same load a node, is **missed** on this network.
A node held a median of 720 boards in 530 MB.

The goal for latency at 25,000 writes/s a node is **missed**. The tunnel saturates well below 25,000 writes/s a node, so the generators ran on the three
8-core nodes themselves. They held that rate at p50 131 to 163 ms and p99 1.05 s. The objects' thread was 90% busy,
mostly delivering changes and cursors.

## Faults

All ran at 150,000 writes/s. None had a wrong answer or a failed write, and none declared a loss. Times are
of the whole fleet's writes. Without any fault, the slowest write in 8 s takes 4.7 s here, so the goals for
stalls cannot be shown on this network, and count as **missed**.

| Fault | Result |
|---|---|
| `kill -9`, 10 trials | Slowest write 3.9 to 10.6 s, median 5.9 s |
| A node paused for 4 s, 10 trials, after those kills | Slowest write 4.2 to 23 s, median 5.7 s. The two longest, 12 and 23 s, coincided with loading a whole log from segments. |
| The bucket hangs for 24 s | Nothing fenced. A second's p99 had a median of 856 ms, against 602 and 578 ms before and after: **missed**. |
| A node and its disk are lost in a 2 s bucket outage | Slowest write 4.8 s |
| The bucket fails for 2 minutes | All nodes paused, and resumed with the same epochs within 1 s. No lease was revoked. p50 was normal after about 10 s, and the last of the backlog took 35 s. Some writes had stalled from the start of the outage, for an unknown reason. |
| 30% spurious 409 and 412, and 10 s runs of 409 on leases, for 25 s | Nothing fenced; p50 and p99 unchanged |
| A zone is cut off and loses power, and its 20 disks are erased | Slowest write 11 s |
| All nodes lose power; the bucket allows 3,500 PUTs/s | Half of the waiting writes were confirmed about 31 s after the start command, 99% after 46 s, and all after 63 s. A JVM needs up to 18 s here. **Missed.** |
| The same, returning with new names, one disk erased and one node late | About 33, 50 and 55 s |
| SIGTERM and a new disk for all 60 nodes, four at a time, in 2 minutes | No error. The slowest write took 20 s. |
| A 61st node | It had 627 boards 50 s after it was ready. At 30,000 writes/s, moved boards stalled for 0.4 s at p99. |

Afterwards `tenure verify` passed on all 3 million boards and about 495 million writes, and `tenure losses` listed
nothing. They ran once, and not after each fault.

Testing has a simulation of 600 nodes.

**Syncs.** Three nodes at 5,000 writes/s lost power, first one and then all, while the bucket refused
writes, so that the last 4 s of confirmed writes were only in journals. With either `--sync-mode`, the
clients' record, `tenure verify` and `tenure losses` were clean. With `fsync` disabled, the same test
left no complete copy, and `tenure losses` listed all three logs.

## Size of the bucket

The bucket held 3 million imported boards, most of them of about 1 KB. 

| 15 nodes at 37,500 writes/s, with 7 kills | 30,000 stored boards | 3 million |
|---|---|---|
| Opening a board: p50, p99 | 190 ms, 1.3 s | 197 ms, 1.1 s |
| Slowest write | 5.4 s | 4.5 s |
| A node's heap after a full collection | 488 MB | 495 MB |

The next two tables are from a separate run on such machines, with 5.0 GB of state. 

| Command on 3 million boards | Time |
|---|---|
| `import`, as three processes on one 8-core machine | 347 s; 3,000 boards/s each |
| `list` | 450 s |
| `verify` | 522 s; 146.6 million writes, no failure |

Each command works on 256 boards at a time, so the bucket's latency bounds its rate.

| Cold open until the whole state has arrived; 3 nodes, no images | Opens | p50 | p99 or slowest |
|---|---|---|---|
| 100 KB | 300 | 128 ms | 320 ms |
| 1 MB | 300 | 152 ms | 303 ms |
| 1 MB, after 5,000 writes | 30 | 157 ms | 291 ms |
| 1 MB, after 10 million writes | 30 | 160 ms | 435 ms |
| 50 MB | 20 | 992 ms | 1,287 ms |

The p50 target of 100 ms is **missed**. An open needs a GET and then a PUT, whose medians add up to 65 ms, and
about seven network round trips. On loopback, three runs of 200 opens of 1 MB had p50 99, 104 and 105 ms.

**Memory.** On one node, each of 16,000 empty boards with one socket took 9.5 KiB of heap, 0.9 KiB of native memory
and about 4 KiB in the kernel. The C library keeps about 270 MB more, which does not grow when boards are opened again.

**8 TB was not stored.** It is 2.7 MB of history for each board, about a hundred times what was. No node reads
anything that grows with the number of boards, and an activation reads one head, one snapshot and a bounded
number of chunks. The board with 10 million writes has several hundred times Sumire's mean history, and opens like a
short one. We therefore expect the same activation, failover and memory costs at 8 TB. `verify` and `export` do
grow: that board's 2 GB took 50 s, so one stream would need more than two days for 8 TB. Amazon S3 itself was
not tested.

## Sizing

Tenure used 0.9 cores for 2,500 writes/s on each of 60 nodes, and 1.7 to 2.2 cores for 10,000 writes/s on each of 3. That
is 25 to 55 cores for the whole peak, plus the kernel's network work. The live boards took 32 GB after 20 minutes at peak.

| For Sumire | |
|---|---|
| Nodes | 15 with 8 cores and 32 GiB, five in each zone |
| Load on a node | 10,000 writes/s and 5,600 sockets, as measured on 3 nodes; half as much again with a zone down, which was not |
| Open files | At least 117,000 for the default `--max-connections`; a lower limit lowers it. |
| Clients | Use a load balancer that hashes names, or give every client all nodes' URLs |

Fewer, larger nodes batch better: the more nodes, the fewer messages share a packet. Nine nodes would suffice only if each
carries 25,000 writes/s with a zone down; check that with `tenure bench` on the real machines.

## The S3 bill

Requests of 60 nodes at 150,000 writes/s, as the mean of the last 15 minutes of the 30-minute run.
The cost assumes that peak for all of a 30-day month, at S3 Standard's list prices in us-east-1: $0.005 for 1,000 PUTs or
LISTs, $0.0004 for 1,000 GETs, and $0.023 a GB.

| Item | Per second | Per month |
|---|---|---|
| Heads and history, PUT | 306 | $3,970 |
| Segments, PUT | 148 | $1,920 |
| Leases, PUT; members, logs and wake-ups, LIST | 42 | $540 |
| GET | 104 | $110 |
| 8 TB stored | | $180 |
| Total, an upper bound for requests | | $6,720 |

The run had no witnesses, which add a PUT and a GET to each claim, each release, and the last checkpoint before an object goes quiet.
The second and third rows grow with the nodes, so 15 nodes save about $1,850. The first follows the active boards, and falls
outside the peak. It rises with heaps under 16 GiB, whose log limit is lower. History grew by 31 MB/s,
which adds $2.60 a month for each hour at peak.

The goal for requests is **missed**: 3.3 PUTs and LISTs per 1,000 writes, against a target of 2.5. Of those, 0.6 are extra segments
that commit writes when followers answer slowly, as on this network. Three nodes on loopback need 2.9.
