# Overload, stalls and revocations of live nodes

- **Found by** the runs in [overload](overload.md) and [failure detection](failure-detection.md), and on 60 machines.
- **Method.** Single runs on 4 CPUs of a busy machine, with the reason of each disconnect printed and the nodes' logs kept.

## Overload: reproduced, not fixed

`tenure bench-local --profile whiteboard --rate 30000 --duration 20s --direct-sockets`, with three cold nodes on 2 CPUs that the generators and a build shared.
It was stopped unfinished after 6 minutes, so its checks did not run.

| Reason of the disconnect | Count |
|---|---|
| Nothing received for 10 s | 168,405 |
| The node was silent, and another answered | 16,753 |
| `connection_replaced` | 244 |
| The socket to which the connection had moved was lost | 165 |

A saturated node does not answer within the clients' timeouts, and their reconnects add to its load. The last two reasons were not traced. No fix was tried.
`SaturatedNodesTest` is expected to fail at the first disconnect of a viewer.

## Revocations

That run revoked no node. In the simulation, a process that stops for 2 s, with its heartbeats, is revoked and loses no write; one that stops for 0.5 s is
not (`StalledNodeTest`). Its followers cannot tell it from a dead one, so a longer timeout would only move the limit, and delay every silent failover.
Whether this caused the earlier revocations is not known.

## Stalls

No run repeated the stalls of 60 machines. A move that meets the start of an outage [stalls its object](moving-sockets.md#a-move-that-meets-a-bucket-outage),
which fits the writes that stalled from an outage's start, but is not proven to be their cause.
In four [rolling restarts](../bugs/disconnects-in-deploys.md) of five nodes, no write hung, and the slowest took 6.1 s.
