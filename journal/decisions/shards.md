# Shards over one log

## Problem

One thread ran a node's handlers, fan-out, forwarding, peer TLS and replication. [A log for each
core](log-per-core.md) had raised the ceiling, and multiplied leases, syncs and uploads.

## Design

The layers above the log already used it through two interfaces, `Cluster` and `ReplicatedLog`. A shard is a
whole set of those layers on its own loop, with proxies for the two. No class of activation or turns learned
about threads.

- **A shard counts its own batches.** The log keeps the offsets of uncommitted batches, and one pair of offsets
  for each 100 ms to translate the floor and the checkpoint target. A pair for each batch would be up to a
  million longs, whose array would have to grow on the loop.
- **A pause is a deadline, not a message.** A stalled log could not send one. The fence is the one shared flag.
- **A hash selects the shard,** not the load. The least loaded shard needs a directory that HTTP threads, other
  shards and other nodes all consult, and an entry that outlives each socket. It was not built. With the hash,
  the busiest of six shards ran 850 to 940 ms a second where the mean was about 750, so it could gain 10 to 20%.
- **Four bits of the process id hold the number of shards.** Every record that names a process already has the
  id, so no stored format changed. The cost of addressing shards directly is a connection for each pair that
  forwards.
- **Control stays on the log's loop.** A seal must be atomic with appends, and a lease write reads the ensemble.
  Only the planning of moves runs elsewhere. Separating the two is still open.
- **HTTP keeps its own threads.** A keep-alive connection names another object in each request, and a TLS
  handshake takes about a millisecond.

The simulation runs each loop as a scheduler, delays each queue, stalls single loops, and fails when one loop
uses a port of another. Five mutations cover the new arguments for R2, R3 and R14. The first run of the existing
scenarios found two real faults of the split: each shard retried an unavailable bucket at a whole node's rate,
and each allowed itself the whole memory limit.

## Measurements

`whiteboard` at 75,000 writes/s on three nodes and one 32-core machine, with sockets at their owners, touched
heaps of 4 GiB and 12 s of measurement. Each row is one run, and the host took a varying share of the CPUs, so
only large differences count.

| Shards | Waiting | Writes/s | Confirm p50, p99, ms | Cores |
|---|---|---|---|---|
| 1 | blocking | 37,648 | 8,800, 16,000 | 5.0 |
| 4 | blocking | 75,038 | 6.8, 65 | 14.5 |
| 4 | spinning for 1 ms (56ecd5c) | 75,016 | 3.6, 46 | 17.2 |
| 4 | paced at 250 µs | 74,993 | 4.0, 14 | 14.4 |

At 7,500 writes/s, with all three nodes on one 8-core machine, more shards only cost (one run each):

| Shards | 1 | 2 | 4 | 8 | 0.1.0 |
|---|---|---|---|---|---|
| Cores for three nodes | 3.0 | 3.6 | 4.3 | 4.6 | 5.3 |
| Confirm p99, ms | 4.7 | 10.5 | 94 | 67 | 38 |
| `simple` at saturation, 1,000/s | 83 | 65 | 56 | 49 | 66 |

So a node should not have more shards than it has cores to itself, which gives the default. Nodes that share a
small machine need `--shards`. Machines of 2 and 4 cores were not measured.

## Eight shards have a worse tail than three

`whiteboard` at 30,000 writes/s on 060b875, three nodes on 32 cores, two alternating runs of 25 s:

| | Confirm p99, ms | Cores |
|---|---|---|
| 8 shards, the default | 46 (on a starved host), 15 | 10.7, 9.0 |
| 8 shards, touched heaps of 8 GiB | 30, 23 | 9.7, 9.6 |
| 3 shards | 7.3, 5.2 | 8.1, 7.5 |

Release 0.1.0 had 10 to 11 ms. In the slowest second of each run with 8 shards, no iteration, sync or commit was long, the
collector was idle, and there were few page faults. So the time passes where no stage measures it. The next things to
look at are the run-queue delay of every shard's thread, not only the busiest thread's, and the time from a commit's
release to the socket write. The default is unchanged, because four shards were nearly saturated at 75,000 writes/s.

## Where a shard's time goes

One profile of `whiteboard`: `send` 36%, `recv` and `epoll_wait` 9%, Netty's read path 9%, cursors 11%, turns 9%,
releasing commits 8%. The rest is flat and mostly cache misses. A write has about five other subscribers and ten
cursor deliveries, and a loopback send costs 10 µs, so the kernel alone takes about 90 µs a write.

## Wrong guesses

- I took threads that waited 200 to 380 ms a second for a core, while cores idled, for an effect of the short
  scheduler slice. Removing the slice changed nothing in two of three runs. The test machines' kernel boots with an option that packs
  threads onto few virtual CPUs, which is the likelier cause.
- I expected more shards to raise the saturation of `simple` on a small machine. Its state grows with every
  write, and the first touch of a page was 27% of all samples there.
