# The independent promise check

## Problem

The simulation and the fault runs share authors, a codec and assumptions with the product. A misreading that is
common to both sides would pass them. `tools/checks/promises` was written from `docs/` alone, in another language,
without reading the project's clients, codec or harness.

## Claims

| Claim | Check on the record |
|---|---|
| P1 | Each answered write is in the bucket's history at its position, with its own key and value. |
| P2 | Each read and State equals the replay at its position. No request has a position below one that any client received before it was sent. Each position that a client saw is in the history. |
| P3 | No two writes are answered with one position, and no salvaged position is used again. |
| P4 | No loss record within the budget, and one beyond it. Exactly the clients that saw a lost write are told, with the exact surviving position. Each lost put, append and increment is salvaged when its disk returns. |
| P5 | With all nodes dead, `verify` passes, the history has no hole, the export equals its replay, and nodes on empty disks serve the same shapes. |
| P6 | All surviving answers to one write are equal. Each stored operation is explained by a write that was not refused, once. Counters rise by one. A socket's writes apply in order. |
| `client-protocol.md` | Mirrors have no gap or repeat. A Change precedes its Confirm. Answers come in number order. `connectionId` survives a change of owner. Valid input gets no final error. |
| Overload | A Window is 1 to 4,096. A Send that Retry refused is not answered before its resend, and its position follows every position seen before that resend. A request that got `overloaded` is not in the history. |
| `http.md` | A stored `Idempotency-Key` with another path gets `idempotency_key_reused`, and writes nothing. |
| `promises.md` | A node on a copied disk exits with 1, and the original keeps running. A disk with a damaged last write closes no log together with an outdated disk. |
| `operations.md` | The cluster repairs itself after each fault, no node exits by itself, and SIGTERM ends with 0 (seen only for processes that the driver started). |

Not checked: power loss, full disks, clocks, tokens, plain WebSockets, alarms, calls between objects,
the export of alarms and outboxes (a board has neither), the size limits, that swept segments are gone,
the 24-hour lifetime of deduplication, and every claim about time. That a long outage keeps owners and epochs is not
asserted, because a busy machine causes legal takeovers.

## Choices

- **The bucket's history is the reference.** A search for a linearization is not needed when every answer carries
  a position, and a search could not tell a lost write from an unknown one. The history is not trusted either: each
  of its operations must be explained by a client's write.
- **Digests instead of values.** The hash is polynomial, so appends replay on digests, and a 3 MiB value costs the
  record 25 bytes.
- **The permitted loss has no time margin.** Before it exceeds the budget, the driver waits until each node reports
  its committed writes as uploaded. An answer from before that point may never be lost.
- **Half of the clients wait 40 s for a silent node,** so that a paused former owner has requests to answer wrongly.
- **Increments and deletes are counted by key,** because they carry no unique value. One refused increment that was
  applied could hide behind an unknown one that was not. Puts and appends are exact.

## Runs

On a shared machine with a load average of 60 to 130 on 32 cores, with
`TENURE_JAVA_OPTS='-Xmx2g -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2'`. Each run ends with a loss beyond the
budget and a restore. Seeds 1 to 3 predate the episodes `old-disk` and `node-without-bucket`.

| Seed | Nodes | Episodes within the budget | Writes | Answered twice | Reads | Mirror steps | Diverged clients | Salvaged | Result |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 3 | 8 | 80,190 | 2,615 | 25,006 | 298,572 | 42 | 4,278 | 2 checks failed, by a defect of the driver |
| 2 | 3 | 8 | 96,028 | 3,050 | 30,208 | 351,849 | 41 | 1,836 | passed |
| 3 | 4 | 24 | 216,496 | 6,984 | 70,602 | 838,312 | 7 | 435 | passed |
| 4 | 3 | 10 | 91,259 | 3,535 | 29,670 | 340,351 | 21 | 3,020 | passed |
| 5 | 3 | 10 | 101,978 | 3,682 | 32,410 | 377,416 | 56 | 5,026 | passed |
| 6, on `355b23c` | 3 | 10 | 97,444 | 3,578 | 30,086 | 361,363 | 56 | 3,931 | passed |
| 6, on `b7eab91` | 3 | 10 | 94,174 | 3,773 | 30,136 | 340,521 | 56 | 3,920 | passed |
| 6, on `5dff1a4` | 3 | 10 | 91,986 | 3,470 | 29,410 | 345,082 | 55 | 4,208 | passed |

In each run that passed, all 26 planted defects were detected. Seed 6 ran at a load average of 10 to 45, and was
repeated after each change of the gateway. All 39 scenarios of `bin/fault-run` passed on `355b23c`, and the 9 of the
short set on `5dff1a4`.

## Findings

No promise was violated.

1. **Seed 1: positions that were not in the history.** The reads from the empty nodes had a position one past the
   history. The driver had listed the history before those reads, on the assumption that a read writes nothing. It
   now lists it afterwards; no check changed.
2. **A read can write.** That assumption was wrong because of `CrashGuard`: an object that was taken over twice
   brackets each batch with two records for a minute. In seed 1 the busiest board had 59,933 records for 39,387
   writes. The first guess, a loss marker, was wrong. The behaviour is intended, and was undocumented.
3. **After a declared loss, a resend gets a new position.** A repeat of a salvaged `Idempotency-Key` was answered
   with 7.7466 instead of 6.7465, and was applied once. `promises.md` had promised the same position without exception.
4. **Gaps in the pages,** now filled: the form of `survivingPosition`; the JSON of `history` and `salvage`, for which
   the command's source had to be read; the names `.` and `..`. The driver also depends on a few fields of
   `/api/node` and `/api/fleet`, which `monitoring.md` now describes.

`client-protocol.md` was enough: the client worked at its first run.

In seed 3 only 7 clients diverged, probably because the surviving node owned most boards. The driver now picks the
node with the fewest objects, so that a run cannot end without a real loss for that reason.

## Second round: overload and damaged disks

Flow control, journal sector checksums, the check for copied disks and a shorter recovery were added after the runs
above. The client was extended from the protocol page, and a round now has 15 episodes.

The nodes run with a queue delay target of 5 ms, so that a load which one process can record causes throttling. In an
overload episode four sockets offer up to 8,000 Sends a second to one board, beside 300 more HTTP clients. That alone
(seed 11, with 200 clients and 14 episodes) caused no HTTP refusal. The episode `lone-owner-in-overload`, in which the
owner commits in a bucket with 300 ms of latency, was added for that.

Up to three runs shared 8 cores, with the JVM options above. Each detected all 26 planted defects.

| Seed | Commit | Nodes | Writes | Window frames | Retry frames | HTTP `overloaded` | Reused keys | Salvaged | Result |
|---|---|---|---|---|---|---|---|---|---|
| 11 | `3d10389` | 3 | 167,712 | 8,089 | 36 | 0 | 735 | 3,554 | passed |
| 12 | `4d77c35` | 3 | 197,214 | 6,028 | 47 | 86 | 703 | 2,649 | passed |
| 13 | `4d77c35` | 5 | 197,817 | 7,137 | 20 | 125 | 788 | 3,990 | passed |
| 14 | `4724459` | 3 | 177,377 | 4,273 | 54 | 133 | 743 | 3,055 | passed |
| 15 | `4724459` | 4 | 197,595 | 7,113 | 31 | 91 | 822 | 3,463 | passed |
| 16 | `4724459` | 3 | 200,467 | 8,267 | 55 | 791 | 846 | 2,999 | passed |
| 17 | `4724459` | 5 | 219,127 | 9,420 | 47 | 118 | 794 | 3,035 | passed |
| 18 | `51666dd` | 3 | 188,106 | 5,122 | 37 | 105 | 691 | 3,873 | passed |
| 19 | `51666dd` | 4 | 199,122 | 6,520 | 52 | 424 | 728 | 3,518 | passed |
| 20 | `b782b39` | 3 | 217,130 | 5,891 | 20 | 37 | 963 | 3,166 | passed |

1. **A Retry does not mean "never applied".** The page said that the Sends "were not run". After a change of owner the
   gateway resends what the former owner may have applied, and the new owner can answer that with Retry. The gateway
   then forgot those Sends, and a later Close called the outcome refused. This was found by reading the code for that
   claim, not by a run, and `SessionRoutingTest` reproduces it. Both libraries report such writes as unknown anyway. The
   gateway and the page are fixed.
2. **The first `corrupt-last-write` proved nothing.** A build whose `JournalLoader` ignores damaged sectors passed four
   such episodes. The bit was anywhere in the last sector, including its padding, and the third node returned after a
   fixed 8 s, however slowly the others started. Now the bit is in the last frame, and the third node waits until they
   are ready. In five episodes that build lost 4 confirmed writes, and the real one (`a3e0dee`) none. Seeds 11 to 17
   had the weak episode.

## Third round: partitions, content and epochs

Release 0.1.0 passed this check, and still confirmed one write in place of another, hid a loss in an unchanged epoch,
and let an unreachable node keep objects. The check had no partitions, never sent other content under a used number,
and asked only whether clients that saw a lost write were told. It now has 23 episodes and these additions:

| Claim | Check |
|---|---|
| Partitions cost time, not answers | Eight episodes with nftables. In six, every writer must get a new write confirmed while the rules are still in place. A rule set that blocks no packet fails the run. |
| A confirmation is for the content that was sent | Two sockets send different puts under one client id and number. Each Confirm is held against the history for its own socket's put. Idempotency keys are reused with another body, another query, and a path with the same hash code. |
| A loss shows as an epoch change | No request that follows a lost position is answered below it in the same or an earlier epoch. |
| Shared states and feeds | One board has 36 more viewers, from seed 23 on. |

| Seed | Commit | Nodes × shards | Writes | Reused keys | Reused numbers | Diverged clients | Salvaged | Result |
|---|---|---|---|---|---|---|---|---|
| 21 | before `dc1f5c2` | 3 × 1 | 269,887 | 700 | 1,607 | | | failed: no progress while a node could not be dialled |
| 21 | `cc3bf56` | 3 × 3 | 300,068 | 1,278 | 2,777 | 56 | 2,515 | all claims held; see 3 below |
| 22 | `2d77d49` | 5 × 4 | 278,524 | 766 | 2,904 | 54 | 2,987 | passed |
| 23 | `06a151a` | 4 × 3 | 311,152 | 860 | 3,150 | 98 | 3,187 | passed |
| 24 | `35842ee` | 3 × default | 305,710 | 1,138 | 2,988 | 99 | 3,845 | passed |
| 25 | `d692fa8` | 3 × default | 311,620 | 1,461 | 2,853 | 99 | 3,791 | passed |
| 26 | `65c2226` | 3 × default | 305,533 | 1,111 | 2,866 | 92 | 3,229 | passed |

The first run shows that the partitions find the fault that `dc1f5c2` fixed. The check had three defects of its own:

1. Node sends no length for the body of a DELETE, so "another body" was an empty one, and was rightly accepted.
2. After a timeout the driver killed the nodes before their last upload, and reported those writes as lost.
3. One planted defect assumed that the first put created is applied before the fiftieth. In one record it was not, so
   the planted record was legal. Puts are now chosen by position, and all 27 defects are detected on that record.

### Beside the record

What a board's record cannot show was tried once by hand on real nodes: revocations under five kinds of fault, exports
during transfers between objects, deletion by alarms, nginx in front of every port, slow links, and passing refusals.
That found three faults, all fixed since:

- A handler that closed a connection and then wrote a key still sent that write to the closed subscriber.
- `/api/node`, which needs no token on loopback, named the busiest objects.
- Other users could read the data directory's lock file.

The fault runner's checker inferred the end of a lost epoch from the next epoch's first confirmation. A host record
now comes first, so it took one lost write for a survivor. It now also uses the position in the Diverged frames.

The changes to existing fault tests were read as well. Three are looser, each with a change of the product: the wait
before a declared loss counts from the last renewal and not from the revocation; the first Retry under a full input
budget is a range and not one number; and half of the fault runner's boards no longer enter at random nodes.
The scenario `large-tail` got a larger heap: its tail exceeded the log's limit, and it times out on 0.1.0 too.

The fault runner's nodes see two cores, and so had one shard each. With two, the other 41 scenarios passed.

## Fourth round: moves, single connections and backups

Epochs from the clock, pulled output, moves with one head write and backup generations came after the runs above. The
check first ran unchanged, and none of its assumptions had to be replaced. It now has 26 episodes and these additions:

| Claim | Check |
|---|---|
| A client has one connection | Clients open a second socket beside the first. The two must not both answer Queries, the old one must close, and no client may be present twice. |
| Activate moves a connection | A Welcome after an Activate with the old id has that id. The mirror checks span both sockets. |
| A move closes no socket | No running node closes a socket during a drain or a rebalancing. A third episode kills the source or a target of a drain. |
| A backup is a cut after its start | Backups run beside all faults within the budget. Each generation, and the restored latest one, equals the history at a position no lower than any that a client had received at its start. |
| Epochs come from the clock | No board's first epoch is below the start time of the run. |

| Seed | Product | Check | Nodes | Writes | Mirror steps | Replaced sockets | Backups published; refused | Planted defects | Result |
|---|---|---|---|---|---|---|---|---|---|
| 101 | `cdab178` | unchanged | 3 | 263,889 | 1,704,198 | | | 27 | passed |
| 102 | `0921395` | 4 episodes, no Move frames | 3 | 113,377 | 743,725 | 365 | | 34 | passed |
| 103 | `8ce1a96` | no Move frames | 4 | 377,898 | 2,421,819 | 1,173 | 33; 4 | 35 | passed |
| 104 | `20def2c` | complete | 3 | 299,414 | 1,826,223 | 13,729 | 32; 2 | 36 | passed |

No promise was violated. The new claims were shown to fail only on planted defects, not on a broken build.

The client answers a Move with a random other node, not in its URL order, which is probably why seed 104 has 12,885 such
moves. It also ignores the old socket once it opens the new one, so it does not check that Messages continue across a move.
No node is started on the restored backup.

## Fifth round: TypeScript objects and partial failures

For release 0.3.0, a model that wrote none of its product code compared the check with the promises. It now has 24 claims and
35 episodes, or 38 on the TypeScript board. These were missing:

| Claim | Check |
|---|---|
| TypeScript objects get the same promises | `--typescript` runs every episode on that board, and also kills workers and deploys, once beside a kill. A deploy closes no socket. |
| A node that cannot serve withdraws | Seven lasting partial failures, in which every client must get a write confirmed. In three, `/ready` must fail and the status name the cause. |
| Heirs lose nothing | An owner stays down without its disk, and a survivor is then killed. |
| Resident boards outlast an outage | In an outage of two lease durations without another fault, most boards confirm a write, and no node closes a socket. |
| `Idempotency-Time` | Half of the keys have it. A new key that is 13 hours off is refused, and is not in the history. |

The additions can fail. Release 0.2.0 (seed 203) applied 57 writes whose time was 13 hours off, and did not withdraw without its large packets.
The outage claim was shown to fail only on two planted defects.

The machine's 32 cores had a load average of 240 to 560 during the runs on `f2d300ee`. Seeds 211 and 212 had the default JVM options, and the others those above.

| Seed | Commit | Board | Nodes | Episodes | Writes | Reads | Diverged clients | Salvaged | Result |
|---|---|---|---|---|---|---|---|---|---|
| 201 | near `9c3e7091` | TypeScript | 3 | 3 | | | | | stopped for lack of CPUs, and not checked |
| 202 | near `b00d13a1` | TypeScript | 3 | 9 | 148,890 | 42,614 | 99 | 1,818 | 5 claims failed, by a defect of the driver (1) |
| 204 | `00832705` | TypeScript | 3 | 38 | 491,237 | 134,110 | 93 | 1,374 | passed |
| 205 | `e7d80885` | Java | 4 | 35 | 438,599 | 124,526 | 90 | 3,348 | passed |
| 211 | `f2d300ee` | Java | 3 | 35 | 429,592 | 124,934 | 71 | 1,272 | passed |
| 212 | `f2d300ee` | TypeScript | 3 | 38 | 432,816 | 117,317 | 93 | 337 | P1 to P6 held; 5 sockets closed after a deploy (2) |
| 221 | `64f9bb41` | Java | 3 | 35 | 483,496 | 139,091 | 99 | 3,549 | passed |
| 222 | `64f9bb41` | TypeScript | 3 | 38 | 493,847 | 132,907 | 99 | 1,307 | passed |

Each run that passed detected all 38 planted defects. Seeds 221 and 222 were run for the last two product changes, and started before 212 had failed.
`bin/fault-run all --seed 213` on `f2d300ee` passed 52 of 54 scenarios, with 1,058,773 writes and no lost write or wrong answer. The two failures are (3) and (4).

1. **The id `..` over HTTP.** A TypeScript object's `URL` removes that segment, so the board answered 404. Without those requests the same record passed. HTTP clients now omit that id there.
2. **A needless withdrawal.** All nodes had the same unreliable bucket, with 10% failed and 5% late writes. One node's probe stalled by chance, 5 s after the deploy, and it withdrew for 2 s. That was a known issue.
3. **`long-outage`: 3 sockets closed.** Three runs that logged the reason failed too, with 3 to 10 sockets, 0.7 to 3.3 s after the outage ended. By that reason and the library's code, a paused node answers only Pings, so the library opens a standby on
   the next node, whose Ready then beats the first socket's Confirms. It is a new known issue, and the scenario keeps its assertion. The check's own clients open no such standby.
4. **`idle-ensemble-change`: a board did not answer during the outage.** Its head was being written by its owner, and read by another node, from 0.6 s after the outage began. That is the known issue of a move that meets an outage.

Still not checked by the record: power loss, zones, clocks, lost bucket data, deletions, tokens, plain WebSockets, SQL, alarms, calls, and every claim about time.

### Long runs

| Run | Commit | Result |
|---|---|---|
| `bin/memory-stress 3600 22` | `a8b9ae5b` | Failed after 197 s: 12 downloads were cut off. [The test's readers had paused](../bugs/steady-reader-was-dropped.md). |
| The same, with that assertion deferred to the end | `a8b9ae5b` | Failed after 1,246 s: a Hello got `request_timeout`, on four CPUs that three clusters shared. Whether the client or the node was late was not traced. |
| The same, and accepting that code | `a8b9ae5b` | Lasted 3,670 s and 58 rounds. No node ended, nothing leaked, and no `request_timeout` came. It failed only on 9 cut downloads of its third round. The slowest stroke took 82 s. |
| `bin/memory-stress 1680 22`, with the corrected readers | `f2d300ee` | Passed, in 24 rounds. |
| `bin/test-long`, in parts | `a8b9ae5b` | 21 of 22 cases passed, without `WritingContinuationsTest`. `LargeSalvageTest` used an epoch that now counts as deleted, so one case failed and the other read nothing. Both pass with a current epoch. |
| The long Java tests, without `WritingContinuationsTest` | `6c65083d`, the release's code | All 21 cases passed. |
| `WritingContinuationsTest` | `a8b9ae5b`, `7fda31fc` | Its expected failure did not occur in 74 rounds, nor in a full run of 150, which therefore fails. That run left 44 GB of temporary files. |

### Tests that had changed since release 0.2.0

| Test | Verdict |
|---|---|
| `RecoveryScenarioTest` | Was weaker. The reader now presents the write's position, and its own may be one host record later. |
| `TakeoverOrderScenarioTest` | Ran only without heirs. It now runs both ways. With heirs, idle objects may start before the writes are answered, because they wait for no bucket write. |
| `LogMemoryScenarioTest` | Ran only without index files, and sampled log memory only at scans. It now runs both ways, and samples at every event. With files, their directories may take 1 MiB, so that bound does not apply. |
| `KeptSalvageTest` | The purge no longer read at its fault point. A second case does, and both assert that the purge is pending. |
| `DrainSalvageTest` | One case had accepted deleted writes as salvage, although their log has the deletion. Its original assertion is an expected failure, and a known issue. |
| `SocketMoveTest` | The bound of 240 remains as an expected failure, on the original schedule too, and is listed. |
| `MoveStallTest` | The median of one bucket write is wrong since a move also waits for its witness. The new limits are 16% above the measured stalls. A p99 of 250 ms is no longer met. |
| `OverloadTest` | A socket beyond its window is no longer read, so the expected Retry is wrong. It now forbids a Retry for every client. |
| `RepeatAfterDeletionTest` | A deletion now enables the format, so the assertion against that is wrong, and `FormatEnablingTest` covers the rest. A damaged chunk does leave no evidence of its keys. |
| `RollingUpgradeCheck` | As strict: it admits leases with heirs, and still none of the next format. |
| `StagedBatchTest` | Sound. Without the timeout of the salvage delivery, its shutdown case fails. |
