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

**Cause.** The nodes open their ports over about 6 s, and the clients try each node in turn. The
earliest node had 10,000 to 11,000 sockets, the median node 250, and a fair share is 1,400. Sockets
never move, so those gateways stayed overloaded.

**Options.** Closing surplus sockets later would disconnect clients of a healthy node. A fixed limit for
some seconds only moves the race to the moment when the first node lifts it. An exponential limit gives
a node with a head start a multiple of its share.

**Choice.** A slow start: in a fleet of 6 or more, a node admits `100 (t + 1) + t³ / 10` WebSockets in its
first `t` seconds, for 2 minutes, and answers 503 beyond that. SLOWSTART_RESULT

## Making the power-loss test able to fail

The power loss of these machines keeps `O_DIRECT` writes, so it cannot catch a missing sync in the
default mode. The test therefore also ran `--sync-mode buffered`, and a control in which a preloaded
library turned `fsync` and `fdatasync` into no-ops. The bucket refused all requests for the last 4 s,
so those writes were only in journals. Both real modes lost nothing. In the control no disk gave a
complete answer, and all three logs were declared as possible losses.
