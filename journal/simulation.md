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
except the first, which fails every test, and the last two.

| Symptom | Cause | Frequency |
|---|---|---|
| No lease can be read | Hiding the record's getters from Jackson also hid its components | every seed |
| A log copy stays forever, and errors report a damaged lease | The open marker was synced before the lease was created, and the process died in between | 6 of 100 seeds |
| An idle node never becomes a follower again | A failed allocation of the *spare* file marked the journal as failing. Only a write cleared that, and a failing node refused all copies | 6 of 2,000 |
| A recovery waits for a log that is already drained | The recoverer's seal requests to itself counted as fresh sights of the lease, so it never read it again | 2 of 2,000 |
| A shutdown never ends, and a false loss follows after the grace period | A node that was fenced while leaving started no new incarnation. Without a member key, the recovery that needed its disk could not find it | 1 of 8,000 |
| A member key stays forever | Its create landed after the drain had deleted it, and the only node left had done that drain already | 1 of 8,000 |
| A socket is never answered again | An isolated owner released the object while output waited at the gate. Activation had then forgotten the actor, so nothing detached its sockets when the incarnation ended | 1 of 6,000 |
| A shutdown never ends; with a second lost disk, a false loss | A node that left soon after its start dropped its own empty copy, because the last lease that it had seen did not name it, while the write that did was in flight. Checked by replaying the seeds; it has no scenario | 3 of 200,000 |
| An idle node never becomes a follower again, once more | My retry marked one copy for a write, but that copy was dropped during a slow allocation. Checked by replaying the seed; it has no scenario | 1 of 200,000 |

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
still did not fail in 542 seeds, so it rests on scripted scenarios. The mutation test uses scenarios for all
rules, since a new class loader starts with cold code and hundreds of seeds would take a minute each.

## Cost

A seed is about 30 s of virtual time and 14,000 events, and takes 55 ms of CPU on a busy machine. Encoding
and decoding leases as JSON is 37% of that.
