# Activation, handover and placement

## Problem

A cold open has 100 ms at p50, with GETs at 25 ms and PUTs at 40 ms. That allows two sequential requests. A
failover has three PUTs of recovery before the claim can start, and a moved board may stall 500 ms at p99.

## Cold open

The gateway does not read the head. It sends the request to the placement target, which reads the head and
claims, and loads the state beside the claim. Reading the head at the gateway first would add a third request.

Three real nodes, the emulator's S3 latencies, imported boards, a first GET through a random node, on a
machine with a load average of 60 on 32 cores:

| Board | p50, first open | p99 | p50, reopened from an image or the head | p99 |
|---|---|---|---|---|
| 1 KB | 111 ms | 251 ms | 90 ms | 265 ms |
| 100 KB | 109 ms | 309 ms | 104 ms | 222 ms |
| 1 MB | 113 ms | 258 ms | 96 ms | 442 ms |
| 50 MB (6 boards) | 301 ms | 399 ms | 127 ms | 184 ms |

The simulation, which has the bucket's latencies and no CPU time, gives p50 76 ms. Size hardly matters up to 1 MB.
Nor does the number of boards: with 3 million stored, four batches of 500 first opens on fresh nodes gave p50 104, 96,
87 and 89 ms, and p99 452, 252, 237 and 256 ms (load average 35).

The cost of this routing showed only when I went through the outage targets again: with the bucket down, a new
client could not reach a resident board that had moved off its placement target. A node whose head read takes
over 300 ms now asks its peers.

## Tail in the claim

Uploading the tail as a chunk puts a PUT before the claim. Simulation, 200 crashes of the owner of a board with a
200 KB tail, time from the crash to the next answer:

| Tail inline up to | p50 | p99 |
|---|---|---|
| 32 KiB | 233 ms | 376 ms |
| 2 MiB | 188 ms | 368 ms |

At 80 MB/s the bytes cost the same in either request, so the limit is only about the size of the head. The next
checkpoint moves the records out.

A drain adds the tail and clears the owner in one CAS, and does not load the state or raise the epoch. It starts
2 s late, because a drain that wins the race makes a waiting client's claim start again.

## Handover

The state is copied while the object runs, and the target treats the copy as an image (R13). There is thus no
second path for state, and a lost message only means a load from the bucket. The released head travels with the
notice, which saves the target's GET. A clean shutdown in the simulation, with 101 boards of 100 KB each written
every 10 ms, took 1.3 s; the slowest write of each board had p50 186 ms and p99 333 ms, and none failed.

With three real nodes under the whiteboard profile at 2,500 writes/s, I stopped one cleanly (265 boards, 4.6 s) and
started it again; it had 170 boards back after 40 s, and the moves then stopped. No write failed and no socket closed.
The 238 writes that crossed a move took p50 148 ms and p99 1,317 ms, which misses the target. The load average was 96,
and the slowest were in the drain. One suspect was that small heads were encoded in the background pool, behind
snapshots and images. [The failover entry](failover.md#moves-to-a-cold-node) has the changes that followed.

## Placement

One number measures load: 1 per object, 1 per 20 requests a second, and 1 per 8 MiB. These weights are guesses.
Separate bounds for count, rate and memory could undo each other's moves; with one number, a move that leaves its
target at or below the mean lowers the sum of squares, so a steady load cannot oscillate.

Not built: a bound that each gateway applies to the loads that it has heard of. In a mass activation every node's
own load is fresher, and so higher, than what it knows of the others, and all would pass their objects on and miss
their images. Instead a node declares itself overloaded, at first after five seconds above the bound; the next section
has today's rule.

In `PlacementScenarioTest`, a fourth node beside three with 600 boards gets 110 to 151 of them, and no board moves
twice. Zones only break ties: a move prefers the source's zone. Rendezvous order already spreads objects over
zones in proportion to their nodes.

## Moves under a steady load, and none for a new node

A 7-minute run of `simple` at 150,000 writes/s moved 36 boards. That profile replaces its hottest board about every
12 s, so the hot spot jumps between nodes, and "five seconds above the bound" followed it. A longer fixed time would
have delayed a new node's share and a hot board's neighbours as well. The nodes now sum the excess over the
tolerance (CUSUM) and act at five times the mean: an empty node after 11 s, an excess of 35% after 50 s.

The first version did not bound one sample. When 60 nodes opened 40,000 boards, each node's own load was many times the
mean of its stale reports, so nodes declared themselves overloaded at once, and the rest got their boards: one had 947
against a median of 680, and 780 boards moved in the next 30 s. A sample now adds at most 0.5, and one rotation of the
reports at most 1.5.

A new node had received nothing in a 20 s trial. I suspected the tolerance at low load, but the trial's boards were new,
and no board moved in its first 30 s. That limit is now 15 s, three time constants of the rate's average.

Reading that code for 60 nodes showed two more faults. Only the senders were bounded, so a new node could get 240
boards a second; now the receiver is. And each sender gave its heaviest boards, so a cold JVM would get the fleet's
busiest. Senders that are not overloaded now give the boards with the highest rendezvous score for the receiver.

## Visiting all objects

In a profile at 25,000 `whiteboard` writes/s a node, with 6,700 resident boards, the maintenance pass and the load
report took 5% of the core loop: about 10 ms at a time, nearly all in cache misses. They now visit 128 objects, and
continue 1 ms later. A heap ordered by first offset would avoid the visit for checkpoints, but not for idleness,
memory or load, and would cost time on every write.

## Memory

An object with idle sockets keeps its claim and drops only its state. Releasing it would leave its subscribers
without an owner that knows of them when someone else writes. It hibernates only under memory pressure, because
waking it may need the bucket.

Refusing activations was not enough: busy objects cannot be evicted and can keep growing, until the JVM exits and the
next owner does the same. Above 125% of the limit, writes that grow a state are now refused. The first version had no
minimum margin, so a deliberately tiny limit refused every write.
