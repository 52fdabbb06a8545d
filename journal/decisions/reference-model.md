# A reference model for the object lifecycle

## Problem

The random simulation never imported, backed up, applied salvage or lost a head, and most known losses were in
combinations of those. Their tests were scripts, each written after someone had found the order by hand.

## Running the commands

| Option | Result |
|---|---|
| Real processes and the emulator | Not built: a seed would not replay, and each declared loss waits in real time. |
| The core classes without the commands | Not built: it omits the commands' own logic and their exit codes. |
| The unchanged commands behind `CommandEnvironment`, each on a coroutine | Chosen. The tasks of one command run one after another, so races inside a command are not covered. |

A seed costs about 3 CPU seconds in a run of 300, and 5 without the optimizing compiler. The profile is flat: leases and
ticks take about a third, and the model under a tenth. So the default is 16 seeds, which finds only frequent bugs. Run
several hundred after a change of the lifecycle.

## The oracle

The existing checker needs one path through a tree of handler runs, which salvage, imports and repairs leave on purpose.
Here a state is a set of runs. Two observations may differ only by what a command or fault between them permits.
A command with an unknown outcome stays possible for 91 s, and a refused one permits nothing.

The model is lenient in two places. After the operator has accepted a damaged object's loss, a write must stay only if `salvage` had
listed it. A lost deletion excuses the absence of every earlier write, because salvage may repeat it at any time.

## On the behaviour of `4cbd8af1`

Seeds 1 to 200, by the first check that failed. `repair` did not exist.

| Check | Without head damage | With it | Symptom |
|---|---|---|---|
| `damaged` | 0 | 31 | A read or a cut lacks confirmed writes after a head is lost. |
| `erased` | 10 | 15 | Erased values stay in salvage, or return. The traced case was a deletion, a recovery and a late disk. |
| `progress` | 0 | 20 | An object never answers again (13), or a node with a returned disk cannot shut down (7). |
| `healthy` | 0 | 8 | `corrupt_data` after the damage has ended. |
| `once` | 0 | 2 | A keyed request applies twice. |
| `divergence` | 2 | 0 | A client continues from a position that is not in the history. |
| `exit code` | 0 | 1 | `verify` fails at the end. |

These seeds did not show that release's bugs in resumed imports or in cuts. Few kills hit the steps after a command's first head, so
kills now prefer those. The old behaviour was not run again with that change.

## What it found during the redesign

| Finding | Seeds |
|---|---|
| A recovered object accepted a position of the object that it replaced, once its history had expired. Also in the release. | 2 of 150 |
| `export` and `backup` exited with 0 over a lost or rolled-back head, once with deleted values. | 9 of 120 |
| A cached refusal outlived a successful `repair` or forced deletion. | 5 of 120 |
| A node could not shut down while it had salvage for a damaged object. | 3 of 120 |
| A cut included the staged heads of a batch that never committed. | 1 of 300 |
| `restore-backup` over a damaged head that no node had opened keeps the later writes, but `losses` lists nothing. | 1 of 200 |

## The last two percent

With every operation, 17 of seeds 1 to 1,000 failed. Each fix changes what a seed draws, so each run was a new sample, and showed rarer causes.

| Cause | Fix | Rejected |
|---|---|---|
| A cut listed or read a head, and checked it against the witness later. The owner had stored it again in between. | The read is the check, and the pass over the witnesses visits what the listing has missed. | A listing of the witnesses in all three passes. It matters only if a clock is also wrong by more than the wait for the logs. |
| A forced deletion stored a rolled-back head for a hold. A cut then had erased writes, or the erasure met missing blobs. | A head behind its witness is not held. | |
| Only the head has the applied work of deleted predecessors, and `repair` dropped it with "all writes". | The witness has its hash, and a mismatch needs `--accept-loss`. | A copy in the witness doubles each checkpoint's bytes. A key of its own needs an order against imports, which clear it. |
| The CAS of `collect` succeeded on a lost head, and it deleted the blobs of the later one. | It checks the head again before it deletes. | |
| A head that was rolled back to before a retention had the same last position, so it passed as intact without its blobs. | The witness has the start of the history, and `collect` stores it before it deletes. | The revision in the witness would make a lost release need a repair. |
| A repair dropped the loss entries of the lost head, so a lost position before the epoch table counted as surviving. | The witness has them too. | |
| An alarm's run was applied by position before the write that set it, or to an imported branch that had its own run. | A later run of the same epoch supersedes the set. A run of an alarm that nothing explains stays `KEPT`. | |
| A purge committed during `salvage --apply`, which exited with 0. | It answers `not_found`. | |
| A request joined an activation that had seen the damage before its end, or met a refusal that was cached after a failed claim. | Late waiters get a new search, and no refusal of a head is cached. | |

One seed of the last 1,000 still failed. A second import replaced a lost head, and the first import's own records were salvaged. Their forced replay
added a lost run of an imported alarm beside the new one, presumably because they had set the alarm again. That is not fixed.

Six failures were the checks' own:

- A flipped bit turned one object's marker into another's.
- Two empty objects of one name gave their `onDelete` the same work id.
- Salvage skips work that has run again, also if a restore has undone that run.
- It skips the task result of a request that its client has repeated.
- A repair may replace a head that is behind its witness with a shorter branch.
- A late request brought a segment back, and the last check did not wait for the sweep that deletes it.

## Wrong guesses

- A history's last sequence can fall: one batch may replace another's staged head.
- Objects cannot be repaired one at a time. One that is deleting itself waits for a message to a damaged one.
- The simulation's memory limit of 32 KiB refuses these objects, so the model does not draw it.

## Invariants without a workload

`BucketInvariant` runs under `ObjectFleet`, `NoteFleet`, `SimulatedCluster` and the model. It found no product bug in about 880 existing
tests. Two had forged damage through the store's own API, and now bypass the observers.

## Two later failures

An independent run of seeds 5001 to 5300 failed twice. Both replay only on that run's build, so each has a scripted test.

**A claim of a head without its snapshot.** A head write added a snapshot and no record, the superseded snapshot was deleted, and the bucket rolled that write back.
The earlier head passed as intact. It was the retention's bug again, which the start of the history in the witness had fixed for retentions alone.

| Option | Result |
|---|---|
| The snapshot's sequence in the witness | One more special case, and a purge lowers it. |
| A witness without an owner beside a head with one counts as damage | Covers only releases, and makes each lost release need a repair. |
| A load falls back to the permanent snapshot | No repair, but backup, export, `verify` and `collect` would each need the fallback. |
| The revision of the last head that dropped blobs, stored before they are deleted | Chosen. It replaces the start of the history, and the collector stores it for all callers. The model now also rolls a head back while the witness lacks a retention. |

A superseded snapshot now stays for two more round trips, and until `collect` if its owner crashes in between, or a successor's witness is first. The first version lacked that last condition.
Writing `collection.pml` showed that a paused owner then deletes the snapshot of a rolled-back head that was taken over. `repair` restores such an object without a loss.

**A shutdown that does not end.** A disk returned with salvage for an object of an uncommitted import, and `SalvageDelivery` retried without a bound.
Skipping staged heads would fix that case alone, and would give up the delivery to an import that is resumed. A node that shuts down now ends any
delivery that has made no progress for 10 s. The records are in the bucket by then.

## Before release 0.3.0

| Run | Failed |
|---|---|
| Seeds 100,001 to 102,000 | 2 |
| Seeds 200,001 to 202,500, with the fixes of `repair` and `collect` | 1 |
| 1,500 seeds of a variant that always has backups, recoveries, salvage, lost disks and lost heads, and seven times the alarms | 5 |
| 799 seeds of a longer variant with only backups, recoveries, restores, salvage and lost disks. One more was ended, because the model's `isErased` is exponential in the recoveries. | 2 |
| Seeds 500,001 to 501,200, with all fixes but the last | 1 |

| Cause | Whose | Fix |
|---|---|---|
| `repair` called a head intact that only a log showed to be rolled back. | Product | See [damaged objects](damaged-objects.md). |
| A write of an epoch that a recovery had replaced was listed as `UNKNOWN` once the history had expired, with exit code 1. One caller had half of a loss entry's test. | Product | `LossEntry.covers` is the whole test. |
| `collect` replaced a lost witness with one of format 4. After the head's loss, nothing had the erasure limit, and a late disk's erased writes were stored. | Product | It reads the enabled format first. |
| A write was listed as kept while its object was deleting itself, and the deletion then erased it. | Model | A self-deletion counts until it is known to be finished. |
| `salvage --apply` repeated a restore that a damaged object had lost. | Model | It may undo what that restore undid. |
| A head was rolled back whose witness was deferred to a log that had lost all its disks. The loss was declared. | Model | No evidence remains, so that fault is not injected. |
| A backup that overlapped a deletion and a recovery had the earlier objects. | Model | Only a later cut must show the recovery's pending work. |
| A tombstone was rolled back before its witness. A claim of the earlier head succeeded, the witness refused it, and the erasure deleted its chunk. | `BucketInvariant` | A head protects no blob once the witness has a later deletion. |

**The alarm run that came back.** An earlier run's report was that a recovery from a backup had brought back a salvaged alarm run. Its seed is lost, and none of these seeds repeated it.
A script gives that symptom without a fault of the product. A backup holds a write that is still kept, the write is applied, and the object is deleted and recovered.
The write is then kept again, and applies once in the recovered history. `erased` allowed that, and `once` did not. It does now, for a write that may still have awaited its salvage at that backup.
That this was the earlier failure is an inference.
