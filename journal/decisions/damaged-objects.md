# A damaged object stops, and `repair` rebuilds it

## Problem

An activation noticed a lost or rolled-back head, reported it, and claimed anyway. That claim made the chunks garbage and replaced
the owner in the witness. Purges, imports, recoveries and the drain then each inferred the lost facts from loss reports, and
expected-failure tests showed each inference going wrong.

## Decision

`HeadCheck` derives damage from the head, the witness and the blobs. An activation refuses and writes no head. The drain salvages
what the head lacks, raises the witness and finishes. A stored flag was rejected: putting a head back would not clear it.

`repair` runs on the bucket, like `import`. On a node it would have had a command's 60 s and the node's memory budget.

| Source of the new history | Result |
|---|---|
| The remaining head and the salvage; chunks become kept salvage | Not built. An object with a retention, a purge or an import would restart empty, although its snapshot exists. |
| Also chunks, full snapshots and the logs of earlier owners | Chosen. It also repairs an intact head with a damaged snapshot. |

Consecutive sequences do not prove that two epochs belong together: after a loss or a deletion, two epochs have the same ones. A join
needs a head, a chunk or the witness as proof, so the witness of format 5 has the epoch table. Other records stay kept.
All blobs are copied, because a collection for the lost head may still delete them.

## Cost of a creation

One simulation run for each build: three nodes, the S3 latency profile, and the first write of 300 new objects.

| | GET | LIST | PUT | In sequence | p50 | p99 |
|---|---|---|---|---|---|---|
| Before | 3 | 1 | 2 | 2 | 84 ms | 218 ms |
| After | 2 | 1 | 2 | 4 | 154 ms | 295 ms |

The reads of head and witness run together, and so do the listing and the question to the peers. Rejected by reasoning:

| Option | Why not |
|---|---|
| List beside the first reads | Every activation would list, also in a failover. |
| List beside the claim, as before | The claim overwrites the evidence. |
| Store the witness beside the claim | A crash between them, or the loser of two creators, leaves an intact object damaged. The mutation `WITNESS_BEFORE_HEAD` fails. |

## What went wrong

- Spin refuted the first `HeadCheck`, which accepted a second read of the head against the first witness. A drain could raise the witness,
  and an operator put the head back, between them. The check now starts again, and the drain reads the head once more at its end.
- The first refusal cleared the witness's owner also if that was only revoked. A command could then replace the head before the drain.
- The first repair called itself complete while it dropped a head of another branch that had been put back. It now needs `--accept-loss`, and keeps those writes.
- A refusal was cached for a second, and so outlived the repair. The reference model found that. Only the search for the owner is cached now.

## Limits

A name without head, witness, chunk, image and log record equals a new one. Only the first witness is awaited, so a head that is lost
before the witness has a later claim hides that owner from the commands. Awaiting each would add a PUT to every failover.

## `repair` and the log's evidence

With deferred witnesses, only the owner's log shows a rollback until the drain has raised the witness. A takeover refused such a head, and `repair` called it "not damaged".

| Option | Result |
|---|---|
| The takeover raises the witness before it refuses | Not built. `repair` stays wrong until a request arrives, and a head that is put back before the drain would then need a repair. |
| `repair` replays the object like `export` | Not built. It reads every log a second time, and holds them all. |
| `OwnerResolver` also keeps each log's first record of an object | Chosen. A gap before it counts as a log that is ahead of the head, for `repair`, `repair --all`, `verify` and the refusal's message. |

`repair` of an intact object now waits for the logs too, which takes two lease renewals.

## A collection behind its witness

The collector went on if the witness was ahead of its head, unless the current head had a later epoch. A second rollback hid that epoch, and a scripted test lost
a snapshot. A tombstone skipped the witness altogether, so one rollback before its witness, and a claim, lost the whole history. Both exceptions are gone: a collector that is
behind the witness starts again from an intact head, or refuses. `TRUSTS_EARLIER_EPOCH` in `collection.pml` is the old rule. An erasure pays one more GET.
