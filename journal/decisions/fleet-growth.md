# What grew with the fleet

## Problem

A restart of all nodes should confirm the waiting writes within 10 s. [Heirs](succession.md) had removed the two PUTs of each board, but nobody had run the
restart since. Its benchmark had 4,000 boards instead of 40,000, because one generator process cannot hold their sockets.

## The steps of a restart

| Step | Bucket requests in series |
|---|---|
| Start: the store's checks, `cluster.json`, the members' releases, the disk's claim | about ten, beside the JVM's start |
| Join: the lease, the member key, a listing, `cluster.json` | 4 |
| Revoke, fence and close the earlier log | 3 PUTs, and a GET if the owner's last upload took the slot |
| Each board: head and witness | 1; a second read if the first preceded the revocation |
| Each board: its state | none from an image or the head; otherwise 1 or 2 |

The counts are by reading. Only the last two rows grow with the boards, and they are GETs. None of this explained a restart of tens of seconds. These did:

## Changes

| Cause | Before | Change | After |
|---|---|---|---|
| The [slow start](fleet.md#all-clients-connected-to-the-first-nodes-that-started) lasted for two minutes, whoever else had started. It cannot tell a writer from a viewer. | By its formula, 38 s for 9,400 sockets on each of 9 nodes, and 12 s on 60 | It ends once two thirds of the listed disks serve. | No bound after that |
| A lookup asked every peer for the owner every 300 ms, also while it only waited in the activation queue. | 13,749 frames a node, and 100,020 on the busiest: 9 simulated nodes with 500 idle boards each | It asks if its own read is late, or the queue stands still. | 0 |
| A starting node read every member's key for its release. | 87 GETs a node in a simulated restart of 60; by extrapolation, half a million for 600 | It reads one key for each ETag. | 1 on 9 nodes; a store whose ETags are not hashes of the body gains nothing |
| A bucket probe of over 0.3 s made the peers probe, and theirs did the same. | Two thirds of all requests of 30 starved nodes; 170 MB/s of PUTs on [60 machines](sixty-machines.md) | A requested probe is passed on only after a failure of the node's own. | None 15 s after an outage, in the simulation with 100 ms a request |
| Hedges start after a fixed 80 or 120 ms. | On those 60 machines a request took 0.6 s on average, and 109,000 object writes got a 412 beside 219,000 that succeeded | Hedges that lose are limited to a fifth of the requests. | At most 20% more requests, and a burst of 64 |

For the slow start, a majority would have allowed twice a node's share. Two thirds allow one and a half, which a node must carry anyway when a zone is lost.
Exempting clients with a waiting write would need a new header in both libraries, and was not built.

For the hedges, a delay that follows the measured latency was the alternative. It would rise when a third of the requests hang, which is when a hedge helps most.

**Wrong guess.** I expected the probes to sustain themselves at S3's ordinary latencies. On 15 idle processes they ended within 10 s of an outage, and on 60 simulated nodes within 15 s. It takes
a slow store or large probes. My first fix also counted a probe's own slow request as a failure, which the probes of 2 MB would have kept meeting.

## What is left is CPU

Three nodes with 1,750 boards and 3,500 sockets each were restarted on six shared cores, before these changes. The slowest write took 21 s, and 23 s under the profiler. A node had used
about 12 s of CPU when it read its first head, and 40 s when most boards ran. The profile is flat. In the first 22 s, the JIT compilers took 10 of 33 s, and the threads that accept
and refuse connections 3.8. The generator took 21 s, since each socket tries three nodes about once a second.

After the changes, six nodes with 440 boards each took 38 s on five such cores. That run measures starvation, and shows no gain.

`bin/benchmark mass-restart`, with 9 nodes and 40,000 boards on 32 cores, did not end within 240 s, before or after the changes. The second run lost 909 s of CPU to its host. It prints nothing before
a trial ends, so the phase is not known.

Not built:

- **A longer backoff for clients without a waiting call.** It would halve the attempts in a short restart, and delay viewers by seconds.
- **Opening the client port only when the node is ready.** The kernel refuses more cheaply, but `/live` is on that port.
- **Waiting for a late owner.** A node that starts later than both of its followers is not its own heir. If fewer than half of the members answer then, its boards are claimed first.

## Thirty processes on six cores

They had 2 shards each, 92 peer connections when idle, and up to 358 under load. The cores were saturated, so the times say nothing.

| Run | Result |
|---|---|
| A kill, before the changes, at 600 writes/s | No violation or failed write. The probes never ended, and the read-back took six minutes. |
| A kill, after them, at 150 writes/s | No violation or failed write. The slowest write took 0.6 s. |
| A restart of all | All 30 logs were closed and drained. It fell into the generator's set-up, which gave up, so no write was checked. |
| A rolling restart by zones | 308 s, and 46 listings of `members/` a node. The load covered the first 160 s: no violation or failed write, and 43 disconnects. |

The restart started 361 recoveries for its 30 logs. A node that stands by starts its own after 3 to 6 s, and on starved machines the first takes longer.
After a power loss of 60 machines it was 2,773 recoveries for 65 logs, 2,518 reads of a whole log from its segments, and 280,000 deletions of segments. The drain and the deletion have such standbys too.

The delays of nodes without a copy now spread over one delay for each four members, and at most 20. The first of many standbys starts nearly as early as before. The price is paid if only a few
nodes watch a log and no holder of a copy acts: with 60 nodes, a recovery then starts after up to 48 s, and a drain after up to 15 minutes.

Not changed, and not told apart from the repeated drains: a node that has one timeout of 2 s from each server of a log's tails reads that whole log from the bucket.

The simulation of 600 nodes ran out of its 8 GiB of heap in the restart of all nodes, after about 35 minutes. Its cause was not traced.

## What still grows

| Cost | Why it stays |
|---|---|
| A connection for each peer, loop, lane and direction | One connection for all shards needs a new peer protocol, and a hand-off between threads for each frame. Closing idle ones would put a TLS handshake into each failover. |
| A question to every peer for a new object | It is how R18 tells a new name from a lost head. Removing it changes that rule. |
| A listing of `members/` for each unknown process that connects | A peer's Hello lacks its incarnation, so its key cannot be read directly. Listings are 250 ms apart, so a restart by zones needs a number that follows its duration, and not the fleet. |

## A paused zone

On [nine machines](nine-machines.md), four survivors replaced a paused follower only after 4.3 to 4.8 s. That is the timeout for a follower without progress, four times 1 s. Twice the heartbeat timeout
had risen above it on those starved machines. No write waits for it, because the owner and the follower in the third zone commit. Replacing a follower as soon as its lease
is revoked would put the recruit's catch-up into the failover, so it stays.

The new `silent-zone` benchmark had slowest writes of 1.9 and 1.5 s, at 600 writes/s on a busy machine. The first was sent 3.4 s after the pause, long after the failover. A client suspects
a silent node after 4 to 6 round-trip estimates of at least 150 ms, and its second URL is in the same zone a fifth of the time with six nodes. That, and not the recovery, probably bounds it.

## Sockets

One node held 1,862, 7,075 and 12,288 idle sockets of `whiteboard`, on 1,003, 3,511 and 6,019 boards.

| | Live heap, MiB | Resident outside the heap, MiB | Open files |
|---|---|---|---|
| Plain | 50; 107; 161 | 197; 224; 241 | 2,089; 7,296; 12,503 |
| TLS | 58; 126; 192 | 220; 282; 322 | 2,065; 7,294; 12,507 |

The memory outside the heap includes the compilers' growth during the run, so its slope is an upper bound.
