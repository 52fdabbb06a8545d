# One writer of heads, and one judge of positions

## Problem

About 200 of 676 bug files concerned heads. Eight classes wrote them, and each arranged its own part of the order that makes a write safe: stop record, CAS,
witness, floor. Three committed stop records, and witnesses had eleven write methods in two classes. Six methods in `Head`, `Claim`, `History` and `LostWrites`, and several callers, each combined the epoch table
with deletions and losses. Transfers by record and state summaries would have added to all of them.

## Design

[The architecture](../../docs/internals/architecture.md#how-a-head-is-written) describes it.

| Question | Chosen | Rejected |
|---|---|---|
| What is a kind of change? | What entitles its writer. The steps follow from the two heads: a head that no longer names this incarnation needs a stop record. | One kind for each purpose, such as release and tombstone. A caller could then choose the wrong one, and skip a step. |
| How do commands use it without a log? | The committer has no state. A change carries its `OwnedHead`, `OwnLog` or `HeadContext`. | A committer with optional parts, which every method would check. |
| Who can hold the floor? | Only `storage.head`, through package-private methods. | |
| When is a claim's head prepared? | By a callback, after the old epoch is confirmed. | Before the commit. A rollback's timeout would be checked too early. |
| More packages? | `head` and `maintenance`. | Also `salvage` and `hold`. The first split alone added 154 lines of imports, and made over 40 members public. |

**Extending it.** A transfer by record is one more change for the source, and `InheritedClaim` for the target ([the rules](transfer-by-record.md#what-must-change)).
A state summary is a field of the head that an `OwnerUpdate` writes. A head write that only adds a summary needs no new step, and `Head.mayDropBlobsOf` is the one place that must learn of sorted runs.

## Evidence

- The simulation's digest covers every frame, disk write and bucket write with its time. It was equal before and after the committer and `Lineage` for 200 seeds, and across each later step for 120.
- `HeadWriterTest` has three ArchUnit rules. Each failed on a planted write, two of them in a command.
- All of `RuleMutationTest`'s mutations still fail. The patch for R15 moved to `Lineage`.

Three rare paths differ. The release after a failed load now replaces a damaged or rolled-back head, as any owner's write does. A drain stores an heir's link in the witness directly, not through the owners' queue. A read
that meets damage also waits for a checkpoint that is waiting for its segment, at most 2 s.

## Size

The history, head, maintenance and salvage packages, with the classes of a claim that write heads:

| | Build `b760fb52` | Now |
|---|---|---|
| Lines | 16,880 | 16,996 |
| Without imports | 15,417 | 15,322 |
| Without imports, comments and blank lines | 11,883 | 11,704 |
| Conditions and loops | 719 | 719 |

The goal was fewer lines and fewer decisions, and only the code itself shrank. The second column includes about 100 lines that came from `Ownership` and `Activation`, and has lost about 60 that wrote format 4. The committer
alone first added 460 lines: the old writers overlapped less than expected, because nearly every branch is a distinct rule of R18. `BlobUploader`, `HistoryResult.map` and merged helpers took those back.
The decisions are now in one place, not fewer. Fewer would need fewer rules, such as no repair of a head that the bucket has rolled back.

## Left

- `Lineage` has two answers for a position that is older than both the epoch table and the records: a client's counts as present, and a salvaged write as missing. Each is the safe side for its caller.
- `Lineage.judgeExpiredPosition` accepts an expired position that `classifyPosition` calls lost because its epoch is in the table. A repair's table can start inside an epoch, so this was not changed.
- The checks of messages in a cut compare `baseEpoch` themselves, because they judge the order of messages, not positions.
- A backup can still contain a deletion from its first 0.3 s ([why](erasure-requests-in-cuts.md#a-request-that-a-message-or-a-kept-write-depends-on)). Waiting until every lease acknowledges the hold would make that
  boundary exact, but seconds later, so it would contain more such deletions.
