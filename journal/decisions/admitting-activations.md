# Admitting an activation once

**Problem.** In a restart of 60 nodes, c1523f93 read 258,000 witnesses, 205,000 heads and 156,000 leases for 43,600 activations, abandoned 82,000 lookups and refused 50,000 as in an outage.
A node's share of that bucket is 270 requests and 5 to 8 MB a second. The minimum is one head and one witness on the node that activates, or 5.5 s of the whole bucket.

## Design

| Part | Before | Now |
|---|---|---|
| The owner is a member | Each hop read its lease, with a cache of 100 ms. | The first two hops read none. A gateway checks the lease of a silent member, at intervals that double to 3.2 s, and names a revoked one as unreachable, which makes the next node read the lease. |
| The owner is gone | A guess for 2 s, and only if this process had known the owner. An heir of a log preferred itself for all of its objects. | Shards know the former members and their successions (`HeirPredictor`). A returning socket, or work whose target was revoked, goes to the heir without a read. Only the likely heir prefetches. |
| A wait reaches 10 s | The gateway started again. | The answer says that the lookup continues, and the gateway asks the same node. A closed socket leaves at once. |
| Order | 32 idle takeovers for each log, so 640 after a zone's loss; one class of requests | 32 for the node, 8 under congestion, and none while an urgent one waits. A write raises the class of the requests that wait already. |
| Outage | A lease write of over 1 s | Failures, and 4 s without a success (`LookupProgress`) |
| Creation | A peer that took 100 ms caused a second read of all three keys. | Only if a drain may have run. A running owner's writes fail the claim's CAS. |
| A tail over 64 kB | 48 MB reserved | 3 MB, growing fourfold |
| A client waits over 2.5 s | It opened sockets to other nodes. | After 1 s its Window has an interval, so the released libraries stay. |

No stored format, peer message or numbered rule changed.

## Each step's gain

`bin/simulate overload`, 6 nodes with 667 boards each, a warm-up of 120 s, seeds 1 to 3. The base has the limiter, the images of running objects and the changes to recovery. Its clients choose nodes at random, so most heads are read at a gateway too.

| Build | Restart: slowest write, s | Its frames of owner searches | Zone: slowest write, s | Its prefetches |
|---|---|---|---|---|
| 794ec192, the base | 20.1, 23.8, 26.4 | 213,000 to 445,000 | 4.5, 6.1, 7.2 | 1,880 to 2,090 |
| f354bf99, routing and waiters | 12.6, 11.2, 12.2 | 69,000 to 123,000 | 2.7, 3.2, 4.8 | 1,160 to 1,370 |
| 24ab6c1e, order and outage | 11.8, 12.2, 10.7 | 0 | 3.0, 3.0, 3.0 | 800 to 880 |
| e933bbde, local prefetches | 10.0, 11.0, 10.8 | 0 to 10 | 2.6, 3.1, 3.0 | 1,000 to 1,040 |

From the first build to the last, one node's loss fell from 3.0, 4.5 and 4.7 s to 2.3 s, and a restart's reads of history from about 1,550 to 43.
**Worse:** a restart's reads of heads rose from 9,400-9,900 to 10,800-11,500, and a creation's from 5,100 to 6,600. The likely causes are that searches no longer answer queued lookups, and the read-backs of throttled PUTs.
**No gain:** creation took 26.3 to 26.7 s before and 26.2 to 26.7 s after, where the limit on writes allows 23 s. Its refusals fell from 1,500-2,100 to none, and its search frames from 1.25 million to 44,000-55,000.

The last two rows of the design came from a run on 60 machines, and the simulation cannot time them: it scales tails down, and its clients do not hedge. In that run one node had 2.8 GB reserved for tails, with 21 waiters,
and 44,000 of 84,000 sockets ended on another node than their object. A hedge's Ready needs no turn, so it precedes the Welcome of the socket that has waited.

## Options not taken

None of these was built.

| Option | Why not |
|---|---|
| No timeout for a socket's waiter | A gateway of 0.3.0 does not report a close before the attachment, so its waiters would accumulate during a recovery that waits for disks. |
| Route by the witness, which is small, and read the head only on the heir | It adds a round trip to each cold opening. |
| One bound for all takeovers | Those of a blocked log would hold it. A slot therefore expires after 2 s, and each log has a bound of its own. |
| Create without the listing, or without asking the peers | They are the evidence of a lost head (R18). A creation stays at three reads and two writes. |
| Reuse the search's witness for the claim | It saves one GET in six, which runs beside the CAS. |

## Wrong guesses

- That the order would give the largest gain. Routing did: nodes that were not the heir loaded states, and the heir then loaded them from its images.
- That the limiter's outage flag, 1 s of failures, could decide on refusals. One throttled lease write or two failing keys set it on an idle node. The first version let two lookups a shard try the bucket, which those two keys would have occupied.
- That any local prefetch could leave its lane. States that are inline in a head are local too, and 300 started at once.
- That a restart's lease reads were the lookups'. Over half remained, and were the polls of closed logs.
- That a first window could be reserved without a check. A random seed found that a closed takeover then kept it.
- That the full-size run had a plateau without activations. Much of it was scrapes that had timed out, on nodes whose two shards got 0.2 cores each.
