# Failover stalls on real processes

## Problem

The simulation has no CPU time, and fails over in about 0.2 s. Real nodes at 150,000 writes/s took 2.6 to 4.2 s.
I put temporary timestamps on each step of recovery and activation. The machine's load average was 40 to 140 on
32 cores throughout, and the runs did not alternate. So the gains below are of single steps, from two or
three trials on each side, and several changes were measured together.

## Changes

| Change | Step | Before | After |
|---|---|---|---|
| Index the local copy from the revocation on, and extend the index at the close | Close to first index | 66 to 125 ms | 15 to 104 ms |
| Start a segment at 4 MiB instead of 16 MiB | Final segment's size | 4.9 to 5.1 MB | 0.6 to 2.5 MB |
| The same | Its upload | 137 to 164 ms | 51 to 171 ms |
| Keep an object where its state was prefetched, and redirect before the tail is fetched | Takeovers started on the wrong node, of about 340 | 0 to 103 | 0 |
| Small object requests on virtual threads | Seal | 480 to 850 ms | 115 to 380 ms |

The last needs a caveat: the load average fell from about 100 to 50 between the two sides, and an earlier run at
55 to 65 had 240 and 670 ms. The reasoning is that starting a platform thread blocks its caller until the thread has run,
and the loop started about 200 of them for head reads while the seal's reply waited.

The wrong node was chosen when a load report arrived between the prefetch and the claim. One 7 MB tail was
fetched, decoded, dropped and fetched again, which cost that board 1.1 s.

Changed without a measurement of their own:

- Work that clients wait for has its own thread pool, instead of queueing behind the compression of checkpoints.
  I chose this over encoding small heads on the loop, which is the busiest thread in a failover.
- Tails are copied out of the index off the loop.
- The ensemble hears of REVOKED and CLOSED first, and other members after the seal requests, on the forwarding
  connections that a loaded fleet already has. DRAINED goes to the ensemble only.

The whole stall went from 2.6 to 4.2 s (four trials) to a median of 2.3 s (twenty).

## What failed

- **I blamed the seal's delay on a TLS handshake** for the bulk lane, and moved its first page to the replication
  lane. The step got no faster. The change stays, as it saves a connection.
- **I timed from the revocation, and so at first missed the largest part.** A second had passed before it.
  The kernel unmaps the heap before it closes the sockets; [the manual](../../docs/reference/failover.md) has the figures.
  Pre-touching 8 GiB, which helps p99, turns a kill into a silent failure. ZGC's heap is shared memory, for which
  huge pages were off on this machine. ZGC stays the default for its p99.
- **A profile showed about 60 deoptimizations on the loop** in the 3.5 s after a kill, but had too few samples to price them.

## After the notice was fixed

With [the sockets closing at once](failure-detection.md), a kill at 150,000 writes/s on 32 idle cores took 925,
973 and 1,212 ms, and 471 and 660 ms without bucket latency. Timestamps and stack samples of the loop showed:

| Finding | Change |
|---|---|
| The final segment took 240 to 330 ms in those three trials. Where the owner's last upload has the slot, the recoverer uploads in vain, reads the slot back, reads it again in the scan, and uploads. | The scan starts with the first upload, and cancels it. |
| Merging the copy entry by entry, at the revocation and at the close, was among the largest parts of loop stalls of up to 47 ms. | Copies and gap searches go by pages, and the list is built off the loop. |
| The seal took 55 to 105 ms, behind that merge and the rerouting of clients. | Rerouting starts 10 ms later. |
| One revocation needed further attempts, about 120 ms later, probably after a renewal. | It is retried at once if a renewal came first. |

These were measured together, and not alternately: the median became 0.80 s (14 trials). Without bucket latency it was
0.61 s (13), so they gained nothing that shows there. What remains of that stall is CPU time in code that has
not run before: decoding and replaying tails, the SDK, and the resent backlog.

**Wrong guess.** Deoptimization seemed the cause of the other owners' stalls. With `-XX:PerMethodTrapLimit=0
-XX:PerBytecodeTrapLimit=0`, their p99 was 76 and 95 ms, against 66 and 104 ms without. The flags are not used.

## A partitioned owner outran its recoverer

An owner without followers uploads segments back to back, and won slot after slot until its next lease
write told it of the revocation. `--fault partition` at 25,000 writes/s on 8 shared cores:

| Build | Final segment | Slowest write |
|---|---|---|
| Before | 630 to 1,080 ms | 2.73, 2.77, 3.08, 3.17 s |
| An owner with silent followers reads its lease; gaps are filled from the copy's last known segment | 400 to 730 ms | 2.25, 2.46, 2.62, 2.75 s |
| The scan reads 24 slots at once instead of 4, with the changes of the section above | 230 to 510 ms | 1.72, 2.08, 2.21, 2.34, 2.47, 2.57 s |

## Moves to a cold node

A rolling restart moved 64 boards at a time to a JVM that had just started, and then closed up to 2,400
sockets at once. A detached socket also searched for its board from scratch, and a running search made the
target drop the state and the head that it was handed.

Moves now ramp up, sockets close over 3 s, and the handed-over head replaces a search. At 5,000 writes/s on 8
shared cores, the p99 of a moved board fell from 2,222 to 464 ms (one run each, the three together). A detached
socket then learned to ask its old owner: in the simulation, a drain's head reads fell from 19 to 3, and its state reads
from 3 to 0.

A warm-up before readiness was not built. It cannot run the application's handlers, which have effects, and
it would add seconds to a mass restart. The ramp warms the real code. The AOT cache's profiles were not measured here.

## Not tried

- Decoding and replaying tails between the revocation and the close. It could hide about 150 ms behind the
  bucket's requests, and gains nothing without bucket latency.
- Pacing the takeover to protect the other owners' p99. It would lengthen the stall of the boards that wait.

## Cold opens and bucket requests

The `whiteboard` profile's own openings at 7,500 writes/s, in runs without a fault: p50 95 ms and p99 252 ms
(122 openings), and p50 85 ms and p99 284 ms (36). Some of those boards may have been resident, so this does not prove S8.

S9 was 3.37 PUTs and LISTs per 1,000 writes at 2,500/s a node, from minute 4 to minute 10 of a run
(`tenure bench-local --profile whiteboard --rate 7500 --warm-up 240s --duration 360s`, load average 60 to 130,
which adds hedged requests). That misses 2.5, and is above the 2.65 that [history layout](history-layout.md)
extrapolates. My explanation, not checked by key prefix: at this rate the log reaches 256 MiB in about four minutes
instead of ten, and every written board then checkpoints. If so, the cost per write rises with the boards on a node,
and the extrapolation to 25,000/s is too low as well. A longer log would help, and costs memory three times over.
