# Starting under load

## Problem

In a restart of 60 nodes, the median node had its lease after 9.7 s and was ready after 14 s. Clients made 910,000 connections in 25 s for 84,000 sockets, and the
nodes had no idle CPU. One start with a journal of 353 MB took 11 to 13 s of CPU: 3.5 for the JIT compilers, 1.8 for the journal on the log's loop, 1.5 for
first touches of the heap, and 1.4 for the failover rehearsal.

## Where a client waits

The released libraries decide what is possible. A closed port or a 503 draws three attempts a second. A handshake that takes over 1 s draws a hedge about every
second. Real Pongs draw three Pings a second, and hedges after 2.5 s. Only a Close frame carries a delay, and only a Pong with id 0 keeps a client quiet for 5 s.

| Option | Result |
|---|---|
| Hold every socket | Not built. The first node to listen would collect all of them. |
| Estimate a socket's rank from its own hash | Not built. It admits the second and third choices too, and fails behind a load balancer. |
| Hold only a client that was refused before | Not built. It costs a round, so at least four connections. |
| Answer Pings late, with their ids | Not built. The libraries would take 1.5 s as the round trip, and detect the next failure late. |
| **Store the objects that have sockets, and hold only those** | Chosen. The others get Close with a delay. |

A node holds sockets only if its former log is still open, or no other disk is a member. That takes two reads before the port opens. In a rolling restart, and after
a failover, it therefore refuses at once. That is sooner than before, when it kept sockets without a lease.

**Wrong guess:** that other objects' sockets may be admitted once two thirds of the fleet serve. On 60 machines 44,000 of 84,000 sockets then ended on the wrong node.
The one accepting thread had a quarter of a core, and served 250 of 1,500 connections a second, so most were decided after that moment. Hedges also got their
Ready before the primary socket's Welcome. Now the node also waits until its own sockets stop returning, refuses hedges for other objects, answers with the
handshake, and drops upgrades whose clients have left. It has two such threads on four cores.

**Wrong guess:** that one check at the start justifies a hold of 30 s. It [now needs renewals](../bugs/starting-node-held-clients-without-serving.md), and
[hedges are admitted while a peer is missing](../bugs/hedges-refused-after-a-restart.md).

## The journal

| Option | Result |
|---|---|
| Index the own log on disk all the time, and read only the last files | Not built. It is the quickest start, but adds a fifth to the disk's writes, and no longer finds corruption in the skipped files. |
| **Decode files in parallel from the first second, into reused buffers, and keep only the own log** | Chosen. It still verifies every file. |

A follower whose owner does not return now reads that log from its journal in one pass. A journal that exceeds the heap is loaded as before, because there the followers' index files need their last entries.

## The compiler

With only the first compiler, a starved node's slowest write took 20.5 s, against 23.5 and 29.3. With the second at nice 0, 10 and 19, it used 6.9, 2.3 and 1.9 s of CPU in the first 13 s, the median
write took 1.7, 1.3 and 0.7 s, and the slowest 19.0, 18.5 and 17.8. These are single runs, so only the CPU differs beyond noise. Nice 5 is the choice, and only after a crash: the change
cannot be undone without a privilege, and a node that stays saturated must still get its code compiled. The rehearsal is omitted in the same case, which was not timed alone.

## Results

Alternating runs, with the released load generator. The host took 10 to 50% of the CPUs, and the new build has the same day's changes to recovery.

| | Before | After |
|---|---|---|
| One node with that journal, until it serves: CPU, s | 14.9; 14.0; 13.1 | 9.1; 10.3; 9.4 |
| The same in seconds | 9.2; 7.7; 8.0 | 4.4; 6.6; 4.8 |
| Two nodes of 2 CPUs, 530 sockets, one run: connections a socket | 4.6 | 1.4 |
| The same with 2,750 sockets and 5,000 writes/s | 7.3; 7.1; 7.6 | 8.0; 6.8; 6.8 |
| There, the busier node's share of the sockets | 82%; 71%; 83% | 58%; 52%; 50% |
| There, the slowest write, s | 31.1; 26.4; 31.9 | 25.7; 23.8; 22.8 |

A further run of the final build had 6.0 connections a socket, 69% of the sockets on one node, and 24.9 s. Fifty released TypeScript clients waited 15 s at a starting node on one connection each.

## What stands in the way

**On starved nodes the connections did not fall.** On 60 machines the median node listened after 3.3 s, served after 8.2 s and was ready after 10 s, and the fleet accepted 800,000
connections in 60 s. A process there gets 2.1 cores, and a cold handshake takes up to 1 ms on each of two threads, with a flat profile. Once the queue exceeds 1 s, every
waiting client hedges: 226,000 upgrades were abandoned before they were read. The next step is a responder that sends the handshake and the first Pong without Netty's pipeline, or
libraries that back off their hedges for a socket that has never been answered.

A second wave began 5 s after the first objects ran. The Pongs then followed the shards' sweep, which counts iterations and not time. Each hold now has its own timer, which was not measured at that size.
The first touches of the heap still take 9 s of CPU a node in the first minute, and the second compiler 32.
