# Objects at their sockets

## Problem

With random entry, all but one in N sockets are forwarded. [Moving the socket to the owner](moving-to-the-owner.md)
fixes that only if every node has a public URL, and costs a second handshake.

## Options

| Option | Result |
|---|---|
| Clients compute the nodes' own rendezvous order | Not built: it is on disk ids, which neither clients nor balancers know |
| Clients and balancers hash the name in any consistent way, and the object follows | Chosen. The two hashes need not agree, and forwarding covers every mismatch. |

Only a socket that has never been attached activates an object locally. Otherwise all gateways of a lost owner would
compete for its head, and a handover could be taken from its target. HTTP requests keep the rendezvous order, so that a
script with one URL does not fill one node.

Three alternating runs of `bin/benchmark whiteboard --rate 2500 --nodes 5 --warm-up 8s --duration 8s` with one shard a
node, on a busy machine, so only the counts are given. Sockets are counted at their first Welcome.

| Entry | Sockets at their owner | Peer bytes a write |
|---|---|---|
| Hashed | 98–100% | 682–833 |
| `--random-entry`, where 20% is chance | 44–46% | 1,202–1,877 |

## Moves toward sockets

The first version moved any misplaced object after 15 s. In the fault scenario `conflict-runs`, with 12 quiet boards, that
changed two epochs for no gain. A node now moves objects only while 16 load units or more are misplaced. Moves stop at
half of the balance tolerance, where the rebalancer stops too; `LocalityTest` puts all sockets on one node and checks that
they end.

## Costs

- A crash now closes the sockets of every board that it moves, so idle clients delay their reconnect.
- With random entry an owner is rarely the rendezvous target. In a bucket outage, a new socket then finds it only through
  the rate-limited search among peers.
- A drain still hands objects to their rendezvous target while the clients go to their next URL, so many move twice.
- Sockets do not return to a restarted node, and the rebalancer fills it with objects whose sockets are elsewhere.
