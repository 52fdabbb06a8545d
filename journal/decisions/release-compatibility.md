# Release 0.3.0 against earlier releases and earlier bugs

A model that wrote none of the code ran these checks on real processes and the emulator. The builds were `f2d300ee`, and the final `64f9bb41`,
which changes only the activation queue and the forwarding on a withdrawn node. The machine's 32 CPUs had a load average of 150 to 570, so no time here is a benchmark.

## Stored data

The repository's fixtures leave gaps. `StoredFormatTest` has buckets and journals of formats 1 to 4, `FirstBackupLayoutTest` a backup of format 2,
`SalvageMigrationTest` one of format 4, and the two `offline-store.test.ts` browser stores of formats 2 and 4. No fixture has a backup or a browser store of format 3.
Those tests were not run for this entry. Instead each earlier commit was built, and wrote every kind of data that it has:

1. Three nodes with its highest format get 20 boards with puts of 100 to 600,000 bytes, deletions and keyed increments, and are restarted once.
2. Its own `export` and `backup` run. In Chromium, its library stores a mirror of three keys, and then 10 writes while offline.
3. More writes follow, the last of them in a write outage of the bucket. All nodes are killed. An export confirms that the bucket lacks those writes.
4. Nodes of `f2d300ee` start on the same directories. Every value is compared, each board's first idempotency key is repeated, the number of shapes of an earlier state is compared, and each board takes a write.
5. `losses` must be empty, and `enable-format 5` and `verify` must pass.
6. The backup is verified, restored and compared in the same way, and gets a new generation. The export is imported, and its values are compared.
7. The new library opens the browser profile offline, where it must show the mirror and the 10 writes, and then online, where each must apply once and in order.

| Format | Commit | Bucket and journals (1,720 shapes) | Export (1,360) | Backup (1,360) | Browser store |
|---|---|---|---|---|---|
| 1 | `e0378d3` | whole | whole | the release has none | the release has none |
| 2 | `879ae66` | whole | whole | whole | whole |
| 3 | `b233c640` | whole | whole | whole | whole |
| 4 | `4cbd8af1` | whole | whole | whole | whole |

An earlier run on `c6bf8573` had the same results. The data had no alarms, outboxes, tasks, pins, salvage or held writes, and no other browser was tried.

After the kill of nodes of formats 1 to 3, the new ones were ready after 73 to 85 s, with leases of 30 s. The changelog said one lease duration, and now says two:
`DiskIdentity` reads `cluster.json` again after raising its format, and so waits for `UpgradeGate` a second time.

## The previous release

| Check | Build | Result |
|---|---|---|
| `bin/check-upgrade` from `4cbd8af1` | `f2d300ee` | 78,506 confirmed writes, no violation or divergence, 44 disconnects, slowest write 2.0 s |
| The same | `64f9bb41` | 37,112 confirmed writes, no violation or divergence, 51 disconnects, slowest write 0.9 s |
| The TypeScript library of `4cbd8af1` | `f2d300ee` | 39,192 increments on 12 boards, no wrong reply or mirror; every board changed its epoch |
| The Java library of `4cbd8af1` | `f2d300ee` | 42,216 increments on 12 boards, no wrong reply, mirror or query; 24 epoch changes |

Both libraries wrote to three new nodes that ran the whiteboard jar of `4cbd8af1`, while each node in turn was killed and restarted. Each reply had to be the next integer. `losses` was empty, and `verify` passed.

## Reproductions of earlier bugs

Independent tests of `b233c640` left 141 scripts, which are not in the repository. 29 passed on `f2d300ee`, and the others ran on `64f9bb41`.
To finish in time, all but the first few of the latter ran with `-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=3`, also those that stress the memory.

| Scripts | Result |
|---|---|
| 126 | Passed at once. |
| 7 | Failed in their set-up while JVMs took up to a minute to start, one of them twice, and then passed. |
| 5 | Passed with another set-up and the same trigger. Three build the Yjs example, which is in TypeScript now. One expected a retention to pass a pin that does not fit in memory; it keeps the history, and the pin is readable. One expected a rollback to go unnoticed, and now waits for the declared loss, with a lease of 20 s. |
| 1 | A move that meets a bucket outage stalled 3 of 150 objects. It is a known issue. |
| 1 | `losses` lists an invented position. It is in the fault model. |
| 1 | `backup` over 2 Mbit/s exited with 1 in two of four runs, and in one of two on `4cbd8af1`. It is a new known issue. |

The backup's uploads of 3 MB failed with "no progress for 1650 ms" until the command gave up after 30 s. The passing runs stored 24 to 27 MB in 120 s.
The first guess was a regression of the new HTTP client, until the earlier build failed too. By reading, the kernel's send buffer hides an upload's progress.
One further run with `tcp_notsent_lowat` at 64 KiB passed, which proves nothing, since the runs beside it passed too.

Independent tests of `4cbd8af1` left 15 scripts for loads, partial failures, zones and deployments. They ran on `f2d300ee` with its own JVM options.

| Scripts | Result |
|---|---|
| 11 | Passed at once. |
| 1 | Read the removed ingress-nginx manifest. With `deploy/haproxy/tenure.cfg`, no client of 60 was cut off by a paused node. |
| 1 | A dead follower multiplied the median confirmation by 1.9 (2.7 to 5.2 ms), against a bound of 1.5. A shorter second run on a quieter machine had at most 1.2. |
| 1 | A benchmark with 1,461 sockets on nodes that admit 1,500 finished its load, but twice read no board back for 15 s. A third run on a quieter machine passed, as did one with a limit of 1,554. The cause was not traced. |
| 1 | A peer must take at most 8 connections. With 8 shards and random entry it took 68 and 65 among 3 nodes, and 54 among 12. The run with 22 nodes timed out. |

`ss` showed 34 connections in each direction for each peer. The manual said 38 in all, and `OpenFileBudget` still assumes that. The upper bound was not established.
