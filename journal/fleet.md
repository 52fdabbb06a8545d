# Running 60 nodes on separate machines

The machines and the method are in [scaling](../docs/scaling.md). Each figure here is from one run.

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
