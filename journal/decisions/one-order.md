# One order of nodes for heirs, drains and clients

## Problem

Heirs were chosen by a hash of disk ids, and clients reconnected by a hash of URLs or by their balancer's ring. After a zone's loss at full size, 29,000 sockets were still forwarded a minute later,
and the median write had risen from 18 to 68 ms. Fleets of over 65 nodes had no heirs. A zone's clean restart took 45 s, at 28 bucket requests a move.

The overload simulation could show none of this, because its clients picked nodes at random. It now runs the Java library (`--entry`), and has `zone_restart` and `crash`.
With it, nine in ten sockets of a lost zone returned to another node than the heir, after six attempts each.

## Options

| Option | Result |
|---|---|
| Clients compute the order from a list of nodes | Not built. A browser with one balancer URL has no list before its first socket, and a list of 180 names costs more than the answer. It needs SHA-256 in the browser, and released clients would choose other first nodes than new ones. |
| Nodes compute the clients' hash of URLs | Not built. A log's reader has only the object's key, and no balancer can compute that hash. |
| Hash names instead of disk ids | Not built. It helps only if clients compute, and two nodes can have one name. |
| **Nodes compute the order, and send each client its next three nodes** | Chosen: a Route of about 50 bytes. Leases, scores and stored formats are unchanged. |

A client's first socket still follows its own hash, and activates the object there. So the libraries share vectors for what they do with a Route (`clients/conformance/routes.txt`), and not for the order.

Successors are in other zones, because a client cannot know whether a node has failed alone. The price is that one node's objects spread over two thirds of the fleet:
with nine nodes, the heirs gain 17% each instead of 12%. An independent test noticed that three nodes in two zones would send all objects of one node to a single other, so the other zones must have more than half of the candidates.
A lease now waits for two thirds of the successors, where it took half of all members, because a missing heir makes routes wrong.

A Route identifies a node by the hash of its URL, which travels in the load reports. Learning it from `Host` headers would need no configuration, but any client could then misdirect the others.
A balancer gets two names, because HAProxy falls back to its ring if the named server is down.

## A zone goes silent

`bin/simulate overload silent_zone --entry URL_LIST`, with 15 nodes of 100 boards, and one process for each client. Seeds 1, 2 and 3 where a cell has three values. About 1,200 of 3,300 sockets are lost.

| | Before | Routes, and a Ping every 4 s (seed 1) | With [tickets](subscription-tickets.md) |
|---|---|---|---|
| Attempts | 6,938; 7,270; 7,404 | 1,187 | 1,187; 1,250; 1,250, which is one each |
| Returns to another node than the owner | 1,074; 1,124; 1,142 | 0 | 0; 0; 0 |
| Forwarded after 60 s | 696; 755; 628 | 0 | 0; 0; 0 |
| Objects moved afterwards | 220; 233; 299 | 0 | 0; 0; 0 |
| Last socket back, s | 19.5; 19.0; 18.7 | 7.3 | 8.7; 7.5; 7.4 |
| Whole states | 407; 506; 488 | 301 | 13; 10; 5 |
| The lost boards' writes in that minute, p99, s | 2.1; 2.1; 2.0 | 1.6 | 1.7; 2.0; 1.1 |
| Slowest write, s | 3.4; 3.8; 5.9 | 3.3 | **5.1; 5.5;** 1.5 |

**The slowest write did not improve.** Viewers now return within seconds, and their boards' loads share the bucket with the writers'. With four times the bucket's capacity, seeds 1 and 2 have 1.4 and 1.3 s.
What stands in the way is the loading of whole states.

| One run each, before → after | Inherited boards | Attempts | Forwarded | Whole states | Slowest write, s |
|---|---|---|---|---|---|
| 60 nodes of 40 boards, `--capacity 2` | 619 → 768 | 9,434 → 1,587 | 931 → 0 | 450 → 18 | 5.7 → 2.4 |
| 180 nodes of 12 boards, `--capacity 6` | 0 → 674 | 8,429 → 1,620 | 546 → 0 | 562 → 28 | 4.9 → 2.2 |
| 15 nodes behind a balancer, without tickets | 508 → 520 | 5,209 → 1,117 | 493 → 0 | 400 → 291 | 2.7 → 2.4 |
| 15 nodes, of which one crashes | 114 → 114 | 362 → 362 | 172 → 0 | 0 → 1 | 1.1 → 0.7 |

### Waking a process's sessions

With 1,600 sessions in a process, the median socket is back after 2.2 to 2.7 s instead of 4.0 to 5.1 s. The slowest write was 4.0, 4.9 and 2.5 s, against 5.1, 5.7 and 1.5 s.

At first it was 6.5 s in seed 2. A session that wrote after it had opened its hedge told only the silent node of the call, so its board stayed among the idle ones. Both libraries now announce the call on the hedge.
I expected that to explain the slow writes without the wake too, and it changed nothing there.

## A zone restarts cleanly

`bin/simulate overload zone_restart`, with the same 15 nodes, seed 1. Each row adds to the one above. The requests are those beyond the steady state's, throttled ones included.

| Drain | Last exit, s | Requests a move | Moved boards' p99, slowest, s | Abandoned ensemble changes | Forwarded at the end |
|---|---|---|---|---|---|
| Before | 57 | 67 | 5.1, 15.0 | 268 | 398 |
| Routes; no log recruits a leaving node | 58 | 75 | 4.6, 14.8 | 0 | 0 |
| One handover round | 40 | 32 | 2.5, 8.2 | 0 | 0 |
| No bucket probe for an offer | 41 | 31 | 2.6, 8.6 | 0 | 0 |
| **A further round only after another checkpoint** | 40 | 32 | 2.4, 7.3 | 0 | 0 |

The return of the objects went from 50 to 25 requests a move, and its slowest write stayed at 8.6 s. I had expected the probes to matter, and they do not.
Strictly one round stalled a board that writes 1 MB/s for 392 ms in `MoveStallTest`, since its target then reads a blob in the stall. The source's probe stays too: it keeps a board
running if an outage starts while the target prepares. Both can go once no bucket write is in the stall.

## Real processes

Six nodes in three zones on four shared CPUs, so only counts are given. 360 TypeScript clients used the nodes' URLs, HAProxy and nginx in equal parts, beside `tenure bench` with the Java library. No answer was wrong.
Attempts are those of the TypeScript clients that lost their node: 128 in a pause, and 68 in a kill. Forwarded sockets, of about 520, were counted after 25 s.

| Fault | Nodes, libraries | Attempts | Forwarded | Catch-ups that fell back to the state |
|---|---|---|---|---|
| A zone is paused | b760fb52, b760fb52 | 366 | 66 | 56 |
| | new, new | 157; 144; 128 | 0; 0; 0 | 0; 0; 0 |
| | new, b760fb52 | 470 | 89 | 64 |
| | b760fb52, new | 265 | 93 | 42 |
| A node is killed | b760fb52, b760fb52 | 88 | 95 | 4 |
| | new, new | 114 | 0 | 0 |

nginx has no health checks, so a named attempt at the killed node fails there, where HAProxy goes on to the next name.

Steady state, `whiteboard` at 30,000 writes/s for 20 s, in three alternating runs with new seeds on an idle machine:

| | CPU a write, µs | Confirm p99, ms | PUTs and LISTs for 1,000 writes |
|---|---|---|---|
| Before | 298; 268; 261 | 12.4; 4.7; 4.7 | 2.02; 1.90; 2.12 |
| After | 280; 277; 263 | 6.0; 9.5; 4.9 | 2.29; 2.11; 2.28 |

The last column differs by 10%, for which I found no cause in the code. With equal seeds, the simulation's steady state makes 1 to 2% more requests.

## What is left

- Nothing ran at full size.
- Probes with tickets, `SweepSchedule` and `FillState` stay: only a client knows which objects hash to a new node. `ReturnSchedule` and `SocketMover.scheduleReturn` serve only clients without routes.
  `HeirPredictor` stays, because a gateway needs the heir before the lease closes.
- While an object is not where its name hashes to, each new socket makes a second handshake.
- Plain WebSockets get no route, and stay forwarded after a failover.
