# One log for each node, or one for each core

## Problem

One loop runs a node's turns, log and replication. At saturation, three nodes used about 13 of 32
cores, and [handlers on a pool](handler-threads.md) raised the ceiling, so that loop looked like the limit.

## Options

- **One log** for each node.
- **K logs** (commit de54781, removed in aa2604b). A process runs K cores. Each has its own loop, log,
  lease, journal, peer connections and gateway threads, and 1/K of the memory limits. The accepting thread
  reads a connection's request line, and gives the socket to the core for the object's hash.

The first plan was one cluster of 3K members, with a zone for each machine. Zones are only a preference:
with a machine down, a log would take a follower in its own process and count one disk twice. So the
cores with one index form a cluster of their own, under their own key prefix. Two copies then cannot share
a process, and nothing is forwarded between cores, which is the best case for this design. It is also
incomplete: K is fixed for the fleet, objects cannot call across cores, and only the first core drains.

## Measurements

The machine, command and series are those of [the transport entry](socket-transport.md), with
`-Dtenure.experiment.coreCount=K` and four gateway threads for each process in all. Board popularity is
Zipf 0.99. Each cell is the range of three alternating runs, or two where marked *.

| | One log | K = 2 | K = 4 |
|---|---|---|---|
| 2,500/s: p50, ms | **0.69–0.91** | 0.88–0.97 | 1.11–1.15 |
| p99, ms | 2.2–2.4 | 2.5–3.3 | 2.3–2.4 |
| CPU, µs a write | **1,160–1,303** | 1,419–1,484 | 1,576–1,630 |
| PUTs and LISTs for 1,000 writes | **1.7–2.1** | 3.1–4.4 | 7.5–9.2 |
| 150,000/s: p50, ms | 1.8–2.8 | **1.5–1.8** | 1.7–2.1 |
| p99, ms | 9–15 | **5–8** | 7–11 |
| CPU, µs a write | **57–59** | 80–81 | 117–121 |
| PUTs and LISTs for 1,000 writes | **0.14–0.15** | 0.16–0.18 | 0.19–0.20 |
| Saturation, 1,000/s | 477–493* | 619–709 | **711–752** |
| p99, ms | 299–486* | 208–354 | **185–208** |
| CPU, µs a write | 26–27* | 26–28 | 27 |

At two writes a second, in their first minute on a busy machine, three nodes together used 361–373 ms of
CPU a second with one log and 679–701 ms with four. They made 4 and 11 PUTs and LISTs a second.

## Wrong guess

Smaller batches were expected to cost CPU at saturation too. They do not: there every loop is busy, and
its batches are full. The cost is at the loads in between, where each of K loops wakes, spins, sends and
syncs for a K-th of the writes.

## Choice

One log. More logs raise the ceiling by a third to a half, which confirms that the loop is the limit. But
that ceiling is already three times the intended peak for three nodes, and at that peak they cost 40 to
100% more CPU. They also multiply the leases, the uploads of a quiet node, the peer connections and the
recoveries after a crash, and do nothing for one hot object. A fleet that needs more adds nodes. For the
single loop, the measurement bounds what moving work off it can gain on this machine: about a half.
