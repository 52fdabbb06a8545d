# Running 60 nodes on separate machines

The machines and the method are in [the results](fleet-results-0.1.0.md). Each figure here is from one run.

## Most packets were cursors

**Problem.** The first run at 150,000 writes/s confirmed every write, but with p50 285 ms and p99
1,073 ms. A bare TCP handshake between two nodes took 52 ms instead of 4, so the time was in the
machines' user-space network tunnel, whose cost is per packet. One `whiteboard` write causes about 5
Changes and 9 cursor deliveries. On 3 nodes a link carries many of them in one segment. On 60 nodes
they spread over 59 links, and nearly each became a packet.

**Options.** Delaying all link output would add to every confirmation. Suppressing TCP's
acknowledgements would save more packets, but risks stalls on the congestion window; it was not tried.
Cursors are the only output without a latency target.

**Choice.** An ephemeral frame waits up to 16 ms for other output, on the link and on the socket. It
keeps its place in the order. p50 fell to 174 ms and p99 to 488 ms, and the handshake to 39 ms. The
tunnel is still saturated at this load.

**Wrong guess.** The kernel's count of TCP segments barely fell, which looked like a failure of the
change. That count includes the tunnel's own connections, and a saturated tunnel always runs at its limit.

## A replaced follower revoked a live lease

**Problem.** While the fleet worked off the backlog of a 2-minute bucket outage, two live owners were
revoked. One had logged the replacement of the revoking follower 2.1 s earlier.

**Cause.** A follower that has lost the owner asks the other follower. On a confirmation it revoked the
newest lease version that it knew, without checking that either of them was still in that version's
ensemble. Followers on a congested machine are both the ones that lose heartbeats and the ones that get
replaced.

**Choice.** A confirmation now counts only while its sender and its receiver are both in the ensemble.
The second revocation was by current followers, as R5 allows after 1 s of silence. No write was lost in
either case.

## All clients connected to the first nodes that started

**Problem.** After a power loss of all 60 nodes under load, the median write was confirmed within 29 s,
but more than 1% of the writes waited for over a minute, until the load ended.

**Wrong guesses.** The probation of objects that are taken over twice (12,584 of them in the first
run), and the lower priority of the bucket threads. A second run with only 914 objects on probation
had the same tail.

**Cause.** The nodes open their ports over several seconds, and the clients try each node in turn. The
earliest node had 10,000 to 11,000 sockets, the median node 250, and a fair share is 1,400. Sockets
never move, so those gateways stayed overloaded.

**Options.** Closing surplus sockets later would disconnect clients of a healthy node. A fixed limit for
some seconds only moves the race to the moment when the first node lifts it. An exponential limit gives
a node with a head start a multiple of its share.

**Choice.** A slow start: in a fleet of 6 or more, a node admits `100 (t + 1) + t³ / 10` WebSockets in its
first `t` seconds, for 2 minutes, and answers 503 beyond that. The busiest node then had 2,700
sockets and the median 1,350, and the slowest write took 42 s instead of 78 s.

## A rolling restart passed all sockets along the list

**Problem.** Killing 20 nodes in the order of their URLs, one at a time, made the failovers ever
slower: from 0.9 s up to 50 s. In the rolling restart that followed, one node had 11,240 sockets
and the median 106.

**Cause.** The Java client went from a lost node to the next URL of its list, which was the next node
to be stopped. The sockets of all stopped nodes accumulated.

**Choice.** It tries the URLs in random order, each once per round. The same 20 kills, on a newer
build, then took 1.1 to 3.9 s each, without that growth.

## Broadcast output stalled on the core loop

**Problem.** At 30,000 writes/s, confirmations had a p99 of 1.3 s, but other participants saw changes
with a p99 of 14 s. It did not happen at 150,000 writes/s, or in short runs on 2 nodes.

**Cause, in part.** On 4 of 6 inspected nodes, one `FlushScheduler` was in the middle of a round, with over
10,000 queued requests, and its timer never continued it. Changes then left only with a Confirm, or with
the Pong for a client's Ping after 15 s. The load pattern points to the scheduler of the core loop, which
serves a quiet node's sockets. Why the timer was lost or failed is not known; Netty keeps a timer's
exception in its future, which nothing read.

**Choice.** The worker's sweep restarts a round that has made no step for 250 ms, and logs the timer with
its exception. A 30 s run on 10 new nodes had no stall, so the restart itself has not been seen to
work. The socket moves and this watchdog were then removed; see `write-path.md`.

## Making the power-loss test able to fail

The power loss of these machines keeps `O_DIRECT` writes, so it cannot catch a missing sync in the
default mode. The test therefore also ran `--sync-mode buffered`, and a control in which a preloaded
library turned `fsync` and `fdatasync` into no-ops. The bucket refused all requests for the last 4 s,
so those writes were only in journals. Both real modes lost nothing. In the control no disk gave a
complete answer, and all three logs were declared as possible losses.

## Idle boards delayed a failover's writers

**Problem.** On 15 machines at 37,500 `whiteboard` writes/s, a killed node's log was closed after 0.5 to 0.7 s, but the
slowest write took 2.3 to 3.4 s in the first three kills of two runs.

**Cause.** All 667 boards have sockets, so all were activated at once, and fetched about 60 MB of tails from one follower.
Only about 80 of them were being written.

**Options.** A priority in the activation request would have to pass the gateway, the locator, the tail service and the
bucket client, and be raised when a write arrives. The gateway already knows which sockets wait.

**Choice.** A socket that has seen no write for 3 s reattaches 1 to 2.5 s late, or with its next Send. The first three kills then
took 1.7, 1.9 and 3.1 s, in one run. The next four did not improve (up to 4.6 s, against 4.5 and 5.4 s). I put that down to the
cold JVMs of the restarted nodes; the next entry is the likelier cause. The price is that a viewer of a quiet board may
see its first change after a failover up to 2.5 s late.

## New followers served tails from the bucket

**Problem.** On 60 machines at peak, the first two kills stalled 99.9% of the writes for at most 1.7 s, and most later ones for 5 to 10 s.

**Wrong guesses.** The stalls ended just when the previously killed node came back, which was a coincidence of the
schedule. A tail request's fixed 2 s timeout was the next suspect.

**Cause.** The nodes' counters showed 250 to 750 segment GETs on two to four nodes after each slow kill. Each had joined
the victim's ensemble above the floor, or had left it and kept a part of the log. Any node with any copy served itself,
and the others asked a follower without knowing what it held. Every failure replaces followers, so each made the next slower.

**Options.** Sending a new follower the log from the floor costs up to 256 MiB in every ensemble change. Recording each
member's first offset in the lease changes a stored format. Asking costs one round trip.

**Choice.** A node with an incomplete copy says so, and loads the log only if no follower has a complete one. In ten later kills at peak,
99.9% of the writes stalled for at most 2.6 to 5.5 s; the same measure is 2.3 s without a fault on that network.

The kills, the pauses and the 30-minute run were on 9debfb4. The other faults and the saturation of 60 nodes were on
7845e03, before this change, and S5 on 81503c1.

## Requests to the bucket (S9)

Three nodes on one 8-core machine, 7,500 `whiteboard` writes/s, minutes 4.5 to 11, and then one kill. Each column is one run, on its own machine.

| Records that stay in the head | 32 KiB | 512 KiB |
|---|---|---|
| Heads: 2.4 claims, 2.4 releases and 4.7 checkpoints, a second | 9.7 | 9.7 |
| Chunks and snapshots | 6.5 | 2.0 |
| Segments, leases and listings | 5.3 | 5.3 |
| PUTs and LISTs per 1,000 writes | 2.87 | 2.26 |
| Bytes of heads written in the minute of the kill | 72 MB | 139 MB |
| Slowest write of the kill | 3.0 s | 2.6 s |

The larger head meets the target in these minutes, which flatter it, because every head started nearly empty. I kept 32 KiB:
the larger one doubles the bytes that a failover and a full restart must claim, and `list` and `collect` would read up to
512 KiB for each of 3 million boards. A larger log above the floor would save checkpoints, and lengthen the tails in the same
proportion.

Above 60 segments a second on 60 nodes, the uploads are those of owners whose followers took over 100 ms to answer, so that the
bucket commits instead (R1). That is the test network's doing: on loopback each node uploads one a second.

## A cold open (S8)

The 152 ms of the first runs included about seven round trips through the tunnel. On loopback, three runs of 200 opens of
1 MB had p50 99, 104 and 105 ms; 50 KB took 92 ms, and an empty board 80 to 83 ms. Without bucket latency an empty board takes
7 ms. Drawing from the emulator's distributions, a GET followed by the slower of a PUT and a GET of 1 MB has a median
of 85 ms. Hedging the head's GET after 25 ms instead of 80 ms would save 2 ms in that model, and always sending it twice
11 ms. Neither was built: the second doubles the reads of a mass activation.

## Memory outside the heap (S7)

The resident set had grown by 10 to 11 KiB for each board, outside the heap. Opening and closing 16,000 boards three times showed that
it does not come back and does not grow again: it is about 270 MB of free memory that glibc's arenas keep. The allocations
that are in use differ by 0.9 KiB a board between the full and the empty node.

## 600 nodes

Each node listed `members/` every 5 s, which was 7,201 keys a minute at 600 nodes. The interval now grows with the fleet
from 60 nodes on: 1,420 keys a minute, of which about 900 are the sweep of the node's share of `logs/`.

Connections still grow. Sending load reports to 16 fixed neighbours would bound them in the simulation, but not in use, where
1,400 sockets on a gateway lead to nearly every owner. It would also hide the other nodes' schema versions from placement.
