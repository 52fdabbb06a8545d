# The peak on sixty machines

## Questions

The only run at the required size was of 0.1.0. It had stalls of 4.7 s without a fault, which were never traced. One machine cannot run 60 nodes
at 150,000 writes/s, and cannot lose power, so it cannot answer these:

1. Do 60 nodes still stall at the peak, and is their p99 within twice that of the bare relay on the same machines, or of 3 nodes at the same load a node?
2. How long do writes wait after all nodes have lost power, with 40,000 live boards and a bucket that allows 3,500 PUTs/s?
3. How long does a rolling restart take, and are the sockets at their owners afterwards?
4. Is every confirmed write there after the loss of a zone? The run on [nine machines](nine-machines.md) could not check that.

The tunnel between the machines carries 2,500 writes/s a machine, so the load needs as many generator machines as nodes. Three of each come first, as the reference.

## The machines

60 nodes with 4 cores in three zones, 60 generators with 2 cores, and one emulator with 8. All are shared virtual machines, from which the host took up to 56% of the CPU.
The emulator's tunnel saturates at about 275 MB/s or 12,000 requests/s, and then about a tenth of the requests time out. **That is a tighter limit than 3,500 PUTs/s.**
Each row below is one run, and the runs were on three sets of machines, so they do not show what a change gains by itself.

## Without a fault

| 2,500 writes/s a node | p50, ms | p99 | Slowest |
|---|---|---|---|
| 3 relays, 30 s | 3.6 | 23 | 172 |
| 3 nodes, a8b9ae5b, 180 s | 9.5 | 43 | 447 |
| 60 relays on the same machines, 60 s | 9.1 | 308 | 10,043 |
| 60 nodes, a8b9ae5b, 180 s | 23 | 490 | 30,048 |
| 60 nodes on other machines, fa1d1483, the 80 s after a rolling restart | 10 to 12 | 46 to 75, by median second of each 10 s | 795 |

**The bare relay stalls for 10 s on these machines,** so such stalls need no cause in Tenure. In the first run of 60 nodes, the worst owner had lost 36% of its CPU to the host. The second worst had
not, but took over 865 boards during the run. The run of 0.1.0 had no relay beside it, so its stalls stay untraced.

**The first run showed a cost that no run on one machine had.** The nodes wrote 170 MB/s and read 235 MB/s of bucket probes, and went on when idle. A probe of 2 MB took over 0.3 s, which
asked the peers to probe, whose probes did the same. [The fix](fleet-growth.md) passes on only a probe that follows a failure. Probes still moved several GB while a later run created its boards.

## A rolling restart, on fa1d1483

A zone at a time, under the peak: 311 s, with no failed write. A zone took 16 to 32 s to stop, about 5 s to start, and 55 to 85 s until `tenure wait` ended.
A moved board stalled 1.4 s at p99, and 6.3 s at most. Five draining nodes withdrew, because their bucket requests stalled. A minute after the last zone, 99.2% of the sockets were at their owner,
every node had 87 to 118% of the mean, and a write cost 917 peer bytes.

## A zone, and then a power loss of all nodes

One zone was cut off, lost power, and returned after 30 s with erased disks. Later all nodes lost power, and were started 2 to 4 s afterwards. Waits are of the writes scheduled just after the fault.

| Build | Zone: slowest write, s | Power loss: median wait, s | Slowest | Load after the power loss, s |
|---|---|---|---|---|
| fa1d1483 | 29 | 58 | 225 | 58 |
| 6553cbff: no load of a live owner's state; no read for an expired request | 12 | 43 | 131 | 24 |
| 767a6b3e: standby recoveries spread out. The emulator's machine lost 2 to 3 cores to the host. | 20 | 90 | 535 | about 110 |
| Urgent lookups queue too; the released code, but for two small changes. Nodes lost a median of 12% of their CPU to the host, against 5 to 9% in the other runs. | 40 | 38, from 5 s after the start | 183 | 85 |

No run had a violation or a failed write, and every board was read back. After the first, `verify` passed on 52,020 boards and 55 million writes, and `losses` listed nothing.
A kill of one node had a slowest write of 655 ms in the first run, and 1,475 ms in the second, where other seconds had as much. The zone's 20 logs closed within 4 s of the first run's cut.

In the last run the zone's failover had not settled when the power failed: p99 was still 2 to 10 s, and four nodes had withdrawn. Whether queueing urgent lookups made that worse than in the
two runs before it is not known. The first run, without it, also took 29 s. The change stays, because the run before it needed nine minutes to recover.

**The fleet kept its own bucket saturated.** The metrics showed these loops:

| Loop | Evidence | Change |
|---|---|---|
| A lookup loaded the state whenever the owner's lease took 50 ms to read, also from a live owner. | 309,000 prefetches and 77 GB of GETs | It waits until the owner is known to be revoked: 48,000 and 21 GB. |
| A client that is refused tries the next node, and each node's lookup went on without it. | 234,000 activations for 52,000 boards | A queued lookup without a request is dropped. |
| Urgent lookups passed the queue, so that change missed them. Their reads filled the bucket client's queue, and each claim waited behind them. | 340,000 activations; over 10,000 on some nodes and none on others | They queue while the client has a backlog. In a simulated overload, 4,257 objects were claimed instead of 896. |
| Every node stood by for each recovery and drain. | 2,773 recoveries of 65 logs | [Their delays spread with the fleet](fleet-growth.md). |

**These loops remain:**

- One timeout from each tail server makes a node read a whole log from the bucket: 23 GB in the third run.
- With a tenth of the requests timing out, healthy nodes withdraw by chance, and their boards fail over again: 60 times in the third run.
- A slow lease counts as an outage, in which lookups are refused after 1 s. The clients then made 4 million connections.
- The client's concurrency grows by half a request for each success. By that rule it settles near a tenth of failures, where a slower growth would settle lower. That was not tried, because it also slows the end of an outage.

## Wrong guesses

- 3,500 PUTs/s was expected to be the limit. Reads were.
- Dropping expired lookups was expected to bound the activations. Every board with a waiting write is urgent, so it bounded only the idle ones.
- The simulation's bucket has a latency but no capacity, so its restart of 60 nodes takes 5 s, and shows none of this.
