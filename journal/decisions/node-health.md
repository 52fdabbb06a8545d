# Judging a node against its peers

## Problem

A node counted as healthy if small heartbeats passed, its lease was renewed, or it reached any one peer. On real processes,
clients stalled without end when one node lost large packets (16 of 36), when a zone of two lost its uplink (20 of 70), and for
37 s when one node lost only the bucket. Each earlier fix had added a case to `IsolationDetector`.

## Options

| Question | Option | Result |
|---|---|---|
| What is measured | The progress of real commits, uploads and activations alone | Not built. An idle peer proves nothing, a hot node looks impaired, and a withdrawn node is idle, so it would return and fail again. |
| | Real requests trigger a probe that all nodes run alike | Chosen for the bucket. It costs nothing in steady state, and also tells when the fault has ended. |
| | Constant echoes, padded on one lane | Chosen for links: about 180 kB/s for a node with five peers, by calculation. Padding both lanes would block the reports too. |
| Who decides | The majority revokes | Not built. A restarted minority is never fenced, and each new incarnation would be revoked again. |
| | The node itself, if lost peers renew their leases | The earlier rule. It takes 3 to 6 s, and withdraws every node if all links fail. |
| | The node itself, if a majority keeps changing one key | Chosen. The change also proves that a revocation can be written. |
| How objects leave | A release of each | The earlier rule. It needs the bucket and several writes for each object. |
| | The node ends its incarnation and asks for revocation | Chosen. It is an ordinary failover, and the model already allows a revocation at any time. |

## What failed

In the simulation, with clients on every node and S3's latencies:

- A node that could not dial removed both followers after 1.8 s and resigned after 2.7 s. Its peers then waited for a tail from the
  only copy: 5.4 s. It now keeps two silent followers for four timeouts: 4.0 s.
- A node that could not be dialled was revoked, so its peers had no impaired link and wrote no beacon until it had rejoined: 6.7 s. A link that was
  lost before its revocation now counts for 10 s: 3.8 s.
- A node with a hundredth of a CPU never withdrew, because each revocation erased what its peers had measured. That is now kept for the process.
- With all nodes pausing at random, five withdrew in a minute: by chance, two links were worse than the third. A majority now needs links
  that have been steady, not only unimpaired.
- In a fleet of 12, a node returned while its new links had not yet carried a large echo. Both lanes must now have answered.

On real processes, three nodes on two cores of a machine with a load average of 150 on 32 cores: at 2,500 writes/s (p99 6.5 s) no node withdrew, but at an
offered 20,000 one did, and had not returned 80 s later. The echo's timeout was then the heartbeats', at most 3 s. It is now the square of that, up to 9 s.

## Random bucket failures on all nodes

The first tests of a shared fault failed every request. With a random share, one node's probe stalled by chance while its peers' probes passed
by retrying. A peer's probe now counts only without a retry, and the probe's listing and deletion are hedged like its other requests.
The figures are one simulated run each, of five minutes on three nodes.

| Fault of every node | Resignations before | After | Longest write before | After |
|---|---|---|---|---|
| 50% of requests get a 503 | 7 | 0 | 2,979 ms | 18 ms |
| 70% | 5 | 0 | 6,942 ms | 23 ms |
| 10% of writes time out | 5 | 0 | 496 ms | 17 ms |
| 35% | 7 | 5 | 2,524 ms | 3,886 ms |

On five nodes, 4 still resigned with 10% of timeouts, and 1 with 20% of 503s. Two hung attempts stall a probe until their timeout, and a peer's hedge
hides its own hung attempt. Not built: a new attempt every few ticks, and counting a hedge that wins as a retry.

## Two zones in a bucket outage

With one node in the second zone, an owner cannot tell its failure from the loss of its own uplink, so this changes nothing for
[that stall](../bugs/two-zones-stalled-in-an-outage.md).

## A link that is on time by chance

The test of packet loss on all nodes had passed by the luck of its seed. With 20 seeds at each of 5, 15 and 30%, a node withdrew
in 5 of 60 runs, and in 3 of 60 on an earlier commit. The link between the other two had been on time for some seconds.

| A steady link | Runs with a withdrawal |
|---|---|
| has no recent late tick, instead of up to two | 3 of 60 |
| was not late twice in 30 s (chosen) | 1 of 60 |
| both | 2 of 60 |

These counts are small, so the order of the three is not certain. The price is that a real fault waits up to 30 s longer
if the healthy nodes' link has just been late twice.
