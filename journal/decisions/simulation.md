# Simulation: the oracle, its sensitivity, and the bugs it found

## Problem

The promises must be checked under faults that real processes reach too rarely, and a checker that shares
code or assumptions with the system passes when both are wrong.

## The oracle

A general linearizability checker searches orders after the run, cannot say where a run went wrong, and has
no notion of a declared loss. Instead each run of a handler stores its own id and records the id that it
read. P2 to P6 then become questions about ancestors in a tree, answered at the event. The handler also
hashes its storage, so every restore, image and mirror is compared with the state that was really written.

P1 searches the bytes that were synced or uploaded for the write's id, and trusts no offset or
acknowledgement. The fault budget is computed from the leases in the bucket: damage is allowed only while no
open log has another damaged member. Heartbeats are not events; a watch computes its silence from the last
change of reachability, which saves 20 events a second for each watched peer.

## Bugs

None of them lost an acknowledged write within the budget. Each has a scenario that fails without its fix,
except the first, which fails every test, and the last.

| Symptom | Cause | Frequency |
|---|---|---|
| No lease can be read | Hiding the record's getters from Jackson also hid its components | every seed |
| A log copy stays forever, and errors report a damaged lease | The open marker was synced before the lease was created, and the process died in between | 6 of 100 seeds |
| An idle node never becomes a follower again | A failed allocation of the *spare* file marked the journal as failing. Only a write cleared that, and a failing node refused all copies | 6 of 2,000 |
| A recovery waits for a log that is already drained | The recoverer's seal requests to itself counted as fresh sights of the lease, so it never read it again | 2 of 2,000 |
| A shutdown never ends, and a false loss follows after the grace period | A node that was fenced while leaving started no new incarnation. Without a member key, the recovery that needed its disk could not find it | 1 of 8,000 |
| A member key stays forever | Its create landed after the drain had deleted it, and the only node left had done that drain already | 1 of 8,000 |
| A socket is never answered again | An isolated owner released the object while output waited at the gate. Activation had then forgotten the actor, so nothing detached its sockets when the incarnation ended | 1 of 6,000 |
| A shutdown never ends; with a second lost disk, a false loss | A node that left soon after its start dropped its own empty copy, because the last lease that it had seen did not name it, while the write that did was in flight. | 3 of 200,000 |
| An idle node never becomes a follower again, once more | My retry marked one copy for a write, but that copy was dropped during a slow allocation. | 1 of 200,000 |
| An object is refused as `overloaded` forever | Eviction began at 80% of the memory limit. An idle object with a socket held 50%, and the other needed 57%. A refusal now requests its bytes from the next maintenance pass | 1 of 200,000 |
| The same, with only a hibernating object on the node | An object larger than the limit needed a node without claims, and hibernation keeps the claim | 1 of 200,000 |
| A self-deleted object is never erased | It waits for its outbox, and refused its own message, or that of another such object | 6 of 8,600 |
| A task's result applies twice (P6) | Salvage added the task's outbox entry again, under a new id, and dropped its removal | 1 of 8,600 |
| A node runs no handler, and no fault is active | To spread checkpoints, objects lag the checkpoint target. An idle one held the floor, and a full log never moves its target | 1 of 30,000, skewed |
| An object is refused as `overloaded`, a third time | The object that held the memory could not hibernate, because its outbox had a message for the refused one | 1 of 30,000, skewed |
| `restore` reports corrupt data | The object moved and was deleted while its former owner read the history | 1 of 8,600 |

"Skewed" runs drew a short memory limit, deletions, restores, effects and losses two to four times as often.
After the last fix, 20,000 of them passed.
For the first two refusals I had blamed the simulation's 32 KiB limit. Both occur at any limit, with objects
of a proportional size.

## Wrong guesses in the checks

- I allowed a rollback when each write had two other copies. Those copies can be on disks that have left the
  ensemble, and two seeds lost a write. A rollback by less than a renewal plus one absent disk is two faults.
  Next I required the disk's writes to be in the bucket. Two of 75,000 seeds still failed: records without a
  handler run have no id, and a write that is in a head but not in a segment still leaves a commit mark beyond
  the closed end. A rollback is now allowed only if each open lease states the full length of its copy.
- I counted a marker as synced when a later process read the file. A torn frame can contain the marker, so
  the check demanded the salvage of a write that the disk did not have.
- I expected a loss entry in every affected head at the end. It is added by the next activation, so the run
  now reads every object first.
- The first two mutations of R2 changed the getters for the committed end and the barrier, and nothing
  failed: the gate reads them only after progress. A third passed because the simulated bucket was faster than
  the client's link. A mutation proves something only once it has been seen to fail.

## A second reading of the checks

Several checks had been relaxed while the first bugs were fixed. All of these now pass in the stricter form.

| Was | Is |
|---|---|
| One log beyond the budget allowed every log to declare a loss | Only that log. Seeds with a 4 s grace period still allow all, since any pause exceeds it |
| Any loss excused a changed answer, an undelivered message or a divergence of any object | Only a loss of that write's log, or a loss entry in that object's head |
| A loss excused the writes of the whole process | Only those of the incarnation |
| R10's minimum wait was not checked | A loss record must follow the revocation by a lease duration |
| `limit_exceeded` was accepted for any write, and a final write got five attempts | It is a failure: no seed reaches that limit |
| Each of up to 36 final waits had the whole timeout | One deadline covers all, and every object is read |
| A rollback needed every lease to state the full length of its copy, which is rare under load | It suffices that the lease states more than the backup holds |

The check for gaps in a client's messages, which had been removed, is redundant: a skipped message is either
applied out of order or never answered.

## Restores, deletions and late claims

A restore leaves an old marker in the storage, so the marker alone would name an ancestor and every later
write would look like a fork. Every observation therefore resolves its marker together with its position. A
restore is learned from the head, before any client can see it. A deletion starts a new tree whose root
follows everything in the old one.

No seed had reached the late claim of R14, and no delay can: an activation keeps its CAS until it is
resolved, and a head's ETag never returns. The branch is still the only way out for a head that names a live
node by mistake, so a fault now writes such heads. 19 of 600 seeds reached it, and none failed. In 6 of the
600, a real claim landed after its log was closed.

## How sensitive are random seeds?

The first failing seed for each mutation, counting from 1, in a run of 600:

| First failing seed | Mutations |
|---|---|
| 1 to 3 | One disk commits; no output gate; acknowledgement before the sync; loss not declared; no salvage; claim without tail or epoch; release without checkpoint; both of R16 |
| 8 to 19 | R4; no grace period; one disk is a quorum |
| 92 to 239 | Floor passes a running checkpoint; no barrier; R15; fence deleted |
| 483 to 583 | Follower ignores the seal; ensemble shrinks early |
| None | No joint quorum; a corrupt copy votes; a rolled-back copy votes |

The rare ones need copies that differ, stalled uploads and a second fault at once. I added a fault that sets
this up, and faults that follow a protocol event within 200 ms. The first failing seed moved from 583 to 395
(early shrink), from 483 to 230 (seal) and from 169 to 128 (barrier); these are single samples. The last row
still did not fail in 542 seeds.

It needed a stricter oracle more than further faults. `QuorumInvariant` fails as soon as an observed write
lacks two disks of the ensemble in the lease, and does not wait for the crash that would lose it. For R8, a
fault slows one follower and damages the other. A flipped bit in one of the last four writes was not enough
(0 of 1,500), and neither was one in every sector of the last write (0 of 1,000). Probably the first seldom hits
the last frame, and the second makes the copy shorter than the lease says, so that another rule refuses it.
Damage to the last 50 to 400 bytes works.

| Mutation | Seeds until the third failure |
|---|---|
| No joint quorum | 197 |
| A rolled-back copy votes | 349 |
| A corrupt copy votes | 732 |

The mutation test uses scenarios for all
rules, since a new class loader starts with cold code and hundreds of seeds would take a minute each.

## Cost

A seed is about 30 s of virtual time and 14,000 events, and takes 55 ms of CPU on a busy machine. Encoding
and decoding leases as JSON is 37% of that.

## Rare paths in 200,000 seeds

One run of 200,000 seeds on commit `b782b39` covered 1,708 hours of virtual time in about 4 CPU hours. No seed
broke a promise. Two failed the progress check; both causes are fixed, and `EnsembleRaceScenarioTest` covers them.

| Rare path | Seeds | Rare path | Seeds |
|---|---|---|---|
| Joint ensemble | 200,000 | Loss declared | 23,040 |
| Crash during a recovery | 56,602 | Client told of a divergence | 29,521 |
| Two recoverers close one log | 42,983 | Salvage | 1,094 |
| Final segment adopted | 89,265 | Claim lost to another node | 28,201 |
| Seal answered "unknown" | 26,809 | Late claim (R14) | 7,303 |

## Simulated fleets of 6, 60 and 600 nodes, before 0.3.0

`bin/simulate scale N` uses the default timeouts, S3's latency, and two objects per node with one socket
and one write a second each. CPU and bucket throughput are unlimited. Figures are means per node.
The 600-node run takes about six minutes.

| | 6 nodes | 60 nodes | 600 nodes |
|---|---|---|---|
| Steady state: bucket requests a minute | 98 | 103 | 109 |
| Steady state: listed keys a minute | 228 | 1,173 | 1,431 |
| Steady state: frames a minute | 1,422 | 2,306 | 2,320 |
| Steady state: outgoing connections | 8.5 | 64 | 605 |
| One node killed: time until every object takes a write | 0.21 s | 0.34 s | 0.33 s |
| All restarted within 5 s: time until every object takes a write | 2.4 s | 5.5 s | 5.8 s |
| Restart: bucket requests | 64 | 105 | 137 |
| Restart: listed keys | 17 | 612 | 11,647 |
| Restart: frames, and lease notices among them | 101, 15 | 306, 78 | 1,245, 761 |
| Restart: connection attempts, mean and maximum | 37, 63 | 168, 1,244 | 798, 5,628 |

In steady state a node's requests, listed keys and frames level off. It keeps a connection to every peer, because any
gateway forwards to any owner. A restart of the whole fleet costs each node listed keys, notices and connections in
proportion to the fleet, once.
