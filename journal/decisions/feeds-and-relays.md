# Feeds and relays

[One output stage](output-stage.md) has replaced this design.

## Problem

One room could stall a node. Each joiner's state and each reconnect's missed changes were encoded again and crossed the link again. A paste was copied for every socket in one step, every join rebuilt the lists of all sessions, and a reader that was behind had an entry for each frame that it had missed.

## Design

- A **feed** is a ring of encoded frames: one for each set of prefixes of an object, and one for presence. A subscriber that has caught up is in the feed's audience. Any other is a cursor, and its own output, such as a Confirm, is queued with the feed's offset at that moment.
- A **relay** is the shard that holds some of the sockets. From 8 subscribers on, the audience is one group for each relay, and a frame goes once to each group. The cursors of one flush are one run, from which the relay cuts each sender's own part.
- For subscribers that catch up, a relay caches blocks and state pieces. The owner decides what is stored and evicted, so a reference always resolves.
- A socket's queue holds references, and is copied out 64 KiB at a time. Objects take turns.
- Beyond 64 sockets of one object, a node puts further ones on its other shards.

A full copy of the feed at each relay, with the cursors there, would also free the owner of the subscribers that are behind. It was not built: the owner must still order each Confirm with the Changes, and a reference costs it about 15 bytes for a block of 64 KiB.

## What went wrong

**An older shared state (f0865b9).** A joiner first got the last encoded state, then the Changes since, and then Synced. Both client libraries and 1,500 simulation seeds accepted that. The load generator did not: it takes State as the whole answer, as the protocol's page suggests, and 2 of 13,030 states were stale. Since 9bad476 State is at the position of Synced, and the same run checked 13,261 states without a difference. To keep the sharing under writes, joiners of a crowded object wait for each other, for 50 ms a megabyte.

**Caching the ranges that were sent.** Each lagging session needs a slightly different range, so the cache missed just when it was needed: an overloaded board sent 14 kB over its links for each write. A relay now caches whole blocks, and a reference names a range.

**One shard for an object's sockets.** 200 editors and 1,000 viewers need about 2 GB/s. With 400 sockets on one shard of each node, and the other shards idle, confirmations fell 7 to 9 s behind on a busy machine. b82ee65 spreads the sockets. The price is a copy on the network for each shard of a node that is not the owner, where there was one for the node.

**Charging references at their size.** A step of the catch-up is bounded at 256 KiB. Counting cached blocks against that capped all lagging readers of a shard at 256 KiB for each iteration, although other shards do their writes. Only encoded or copied bytes count now. This was found by reading, and its gain was not timed.

## Fewer writes

A send costs about 10 µs whatever it holds. A cursor used to wait 16 ms for other output, which is half the period of a stroke. It now waits until about 40 ms after the socket's last write, so it travels with the next Change, and on a quiet socket it leaves at once. Changes wait only on a shard that spends over a sixth of its time in writes.

## Result: no gain in latency was shown

`bin/benchmark crowded-events --warm-up 15s --duration 10s --skip-read-back` ran alternately against 0.1.0 and against 90dd987 (the first three runs) or 293642a, with the newer generator, on 32 virtual cores. The host was overloaded: the first column of figures is how long those cores waited for it in a run of about 40 s. Two further runs of 0.1.0 did not end within their 48 and 60 s.

| Nodes | Wait for the host | Crowded board, seen p50 / p99 | Other boards, confirm p50 / p99 | Cores of the nodes |
|---|---|---|---|---|
| 0.1.0 | 31 s | 13 / 394 ms | 1.7 / 66 ms | 8.2 |
| | 132 s | 13 / 285 ms | 1.6 / 139 ms | 7.9 |
| | 111 s | 15 / 453 ms | 2.3 / 98 ms | 8.2 |
| | 50 s | 14 / 312 ms | 2.1 / 78 ms | 8.0 |
| With feeds | 122 s | 22 / 767 ms | 16 / 199 ms | 7.2 |
| | 211 s | 30 / 3,926 ms | 4.2 / 99 ms | 7.5 |
| | 212 s | 39 / 735 ms | 50 / 965 ms | 7.1 |
| | 268 s | 598 / 6,447 ms | 17 / 1,210 ms | 7.9 |
| | 196 s | 130 / 2,094 ms | 7.3 / 105 ms | 7.4 |
| | 18 s | 13 / 580 ms | 2.1 / 54 ms | 7.3 |

The crowded board's p99 is worse than before in every run, and far from the aim of 30 ms. The generator's own lag on that board was 14 to 68 ms at p99, against 4 to 9 ms, so these runs do not isolate the nodes. They also include shards, heap sizing and entry by hash; no change above was timed by itself.

Three explanations are open:

- Clients now all enter at the object's node, which sends the whole 2 GB/s that three nodes shared before. `--random-entry` would test this.
- A frame passes through more threads, which sleep in between, and each wake-up waits for an overloaded host. The loop of 0.1.0 hardly sleeps.
- A paste leaves in 16 chunks for each socket, in turns, so all sockets finish late, where they finished one after another.

A paste to 1,200 sockets is 1.2 GB, and later changes queue behind it on each socket. With two pastes in 10 s, a p99 of 30 ms would need over 10 GB/s.

## Not bounded

- A relay expands a frame to all of its sockets of an object in one step.
- A single value of up to 8 MiB is encoded and copied to a link in one step.
- Each write is filtered for every distinct set of prefixes, so a prefix for each user defeats the sharing.
- `broadcastToTag`, and any broadcast on an object with plain sockets, visits every session.
