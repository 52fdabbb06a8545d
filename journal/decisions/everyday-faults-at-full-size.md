# Where the time goes in everyday faults at full size

This is the starting point for the work on deploys and failures. An independent test measured `b760fb52` once at each size, with default settings, on shared virtual machines behind a user-space tunnel.
The tunnel's work counts as kernel time. One emulator with the `s3` profile and 3,500 writes/s was the bucket. Counters were read every second. No write failed, the generators found no violation, and `verify` was not run.

## 60 nodes of 4 cores, 150,000 writes/s

| Event | Limit, and how it is counted | Each generator's slowest write, s: half, 90%, last | Machines: half, 90%, last | CPU %: user, kernel, disk, stolen, idle | Why the last were last |
|---|---|---|---|---|---|
| None, for 95 s | 7 ms | 0.7, 1.0, 2.9 | | 14, 43, 6, 6, 31 | The host took a quarter of four machines' CPU. |
| A node crashes | 0.4 s: revocation, recovery, one read, one commit | 1.3, 2.0, 2.4 | Log closed after 0.8 s | 17, 43, 5, 5, 29 | Reconnecting, forwarding and loading, which were not timed apart |
| A node pauses | 2.9 s: the same after that run's timeout | 3.7, 4.3, 4.9 | Log closed after 2.8 s | 18, 42, 5, 7, 28 | Late heartbeats had raised the timeout. |
| A zone restarts cleanly | 30 ms: two commits and a reattachment. 13 s to exit: three PUTs a board | 5.5, 7.4, 12.5 | Exit after 35, 39, 45 s | 23, 40, 4, 7, 26 | Waiting for the bucket, which got 470,000 requests for 16,600 moves |
| A zone is cut off | 4.9 s: the last log's close, and two GETs for each writing board | 11.6, 14.2, 18.9 | Logs closed after 3.2, 4.1, 4.3 s | 30, 45, 2, 9, 13 | For 14 s, clients returned to nodes other than the heirs. |

The first row is these machines' noise: the median second had a p50 of 18 ms, and a p99 of 50 to 130 ms.

After the zone's loss, 4,994 subscribers got a whole state, and the survivors sent each other 11 GB. A minute later 29,000 sockets were still forwarded, and the median write took 68 ms.
Writes that were sent after the last log had closed still took 10 s at p99. Nobody has traced why.

## 180 nodes of 2 cores, 60,000 writes/s

| Event | Result |
|---|---|
| Creating 20,800 boards | 155 s, against a limit of 12 s for two PUTs each. The first two minutes created about 300, while the nodes sent each other 15 GB. |
| Steady state | p50 13 ms, with 1,800 peer connections a node |
| A crash; a pause | Slowest write 2.6 s; 6.7 s |
| A zone restarts cleanly | Exit after 19, 22, 32 s; slowest write 10.6 s; 43 requests a move |
| A zone is cut off | Logs closed after 3.4, 4.3, 11 s; slowest write 29 s. That build has no heirs above 65 nodes. |

## What follows from it

The machines mostly wait, so the coordination has to change:

| Event | Waits for | Change |
|---|---|---|
| A deploy | A restart of every zone | Swap the code in place. |
| A clean restart | Bucket writes inside each move's stall | Transfer an object by a record in the log. |
| A zone's loss | Clients that look for the heir, and whole states | Give each object one order of nodes, and start a board before its keys are loaded. |
| Creation | One call to every peer for every name | Batch the search. |
| A restart of all nodes | The CPU | [Steer the compilers.](cold-start-compilation.md) |
