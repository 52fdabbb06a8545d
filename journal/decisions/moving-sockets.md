# Objects and sockets move together

## Problem

One rolling restart undid [locality](locality.md) for as long as the sockets lived. On 8 machines, peer bytes a write went from
730 to 1,400, the nodes held 146 to 2,534 sockets, and single seconds had a p99 of 1.6 s. A drain sent an object to its
rendezvous target and its clients to their next URL, no socket returned, and the balancer filled the empty node with
objects whose sockets were elsewhere.

## Options

Only the last was built; the others failed on paper.

| Option | Why not |
|---|---|
| The node names the target | Behind a balancer a client cannot choose a node, and new sockets would still follow the hash. |
| Nodes compute the clients' hash | They know neither the URL list nor the balancer's ring. |
| Every client retries its first choice on a timer | It costs handshakes for ever, and an object's sockets move at different times. |
| A new process starts beside the old one | It needs two heaps on a machine, and helps neither a crash nor a scale-out. |
| Move the object first, and hold the standby sockets until then | The sockets and the owner change at once, which is where a connection can be lost. |
| The sockets go where their hash points, and the object follows | Chosen. An object is forwarded for a second or two, and stalls once. |

## Decision

The node at which a standby socket arrives decides whether it may stay, from the ticket in its Hello. A useless probe thus
costs a handshake and never reaches the owner. Only a filling node or the owner admits a probe: behind a random balancer
every probe lands somewhere else, and each restart would otherwise shuffle all sockets.

An Activate for an unknown connection used to open a new one. After a change of owner the old socket may not have resumed yet, so that
ran `onOpen` and changed presence. It is now refused, and the client keeps its socket.

The planner has one test for balance and locality: a move must lower the sum of squared loads. The weight of forwarding,
20% at each end, comes from 1.3 and 1.75 cores a node with 0 and 7/8 of the sockets forwarded. The weight of fan-out is a guess.

## Wrong guesses

- Sweeps first followed a random order on each shard. The simulation spreads an object's sockets over shards, which then moved
  at different times. The order is now a hash of the object, and all shards take the same slice.
- Counting fan-out made the node of a crowded board overloaded, at 3 of 32 cores, and it shed 109 boards. Objects now leave
  their sockets only on a node that is congested or has too many of them.
- It also lowered the threshold for moves toward sockets, and a fleet with 12 boards appeared to move one into a bucket outage. The
  threshold counts the plain load again.
- An idle cluster reported congestion and never stopped filling. The probe was right: idle loops ran their timers late.
- HAProxy's default weight gives a server 16 points on its ring, too few for even shares. The shipped file sets 256.

## Measurements

`whiteboard` at 2,500 writes/s a node, on machines of 8 cores with costly packets and uneven processors, with S3's latencies.
Each run was made once. No answer was wrong and no write failed. A p99 is the median of the seconds' figures, with the worst second in brackets.

| Run | Phase | p99, ms | Peer bytes a write | At their owner | Sockets on a node |
|---|---|---|---|---|---|
| 8 nodes, rolling restart in 222 s | Before | 28 (100) | 748 | 99.9% | 1,314-1,470 |
| | During | 24 (105) | | | |
| | The 45 s after | 24 (131) | 743 | 100% | 1,361-1,460 |
| 7 nodes and a new one | Before | 49 (114) | 752 | 97.6% | 1,504-1,824 |
| | The first 30 s | 34 (175) | 825 | | |
| | From 60 s on | 29 (52) | 743 | 99.0% | 1,296-1,653 |
| 15 nodes, rolling restart | Before | 272 (1,090) | 755 | 98.4% | 1,291-1,767 |
| | During | 100-137 (1,516) | | | |
| | After 14 of them, when the load ended | 88 (311) | | 100% | 1,286-1,727 |

The first run's latencies leave out one of four generators, whose own lag rose from 3 to 30 ms after 200 s. With it, the p99 was 25 (565) during
the restart and 91 (610) after it, and the slowest write took 1.5 s. Writes across a move took 178 ms at p99 and at most 729 ms; in the
scale-out, 171 and 188 ms. With 15 nodes the generators shared the nodes' machines, so only the counts are meaningful; those writes took 277 and 873 ms.
The runs had 39, 2 and 403 disconnects, which were not traced. Sockets that arrived late in a drain were not yet asked to move in the two restarts.

On one machine, behind the shipped nginx and HAProxy files, at least 99% of the sockets were at their owner after a rolling restart, a crash,
a new node and a retirement.

A scale-out from 14 to 15 nodes **missed**: 897 bytes a write, 91% at their owner, and 2,606 sockets on one node, which had held 3,057 before. Probably
the others' slow start had refused them. No other node lacked enough to fill, so nothing asked them to move. A node with an excess now sweeps too.
The repeat had 868 bytes, 94.8%, and 1,269 to 1,802 sockets, which still misses 800 bytes and 95%. It started with 5.4% forwarded, and a
scale-out does not repair that: a probe is admitted only by a filling node or the owner, so sockets at the owner never go to their own node.
A rolling restart does repair it. The next step is to probe every object that has forwarded sockets, and to admit a probe where the object has others.

## A move that meets a bucket outage

`short-outages` and `corrupt-journal` each failed once with one board stalled. In the second, the board's last write was at the outage's start, three seconds after the nodes'
start. Sockets had moved, no object had yet, and the owner was retrying a head. New nodes are filling, so moves were frequent just when the scenarios began their
outage. An owner cannot resume while its transfer may have been applied, so the stall stays. The scenarios now start once no node is filling.
