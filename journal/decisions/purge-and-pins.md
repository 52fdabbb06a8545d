# Purges and pins

## Problem

A user's deleted comments stayed in a board's history for ever. Retention cut only at a permanent snapshot, and a history
under 1 MiB has none. The options were compared by reasoning.

## Where to cut

| Option | What goes wrong |
|---|---|
| Rewrite the records that mention a key | A position would name two different writes, and every later snapshot has to be rebuilt. |
| Force a snapshot now, and cut there | It cannot keep the last 30 days. |
| Build the state at any sequence, and split the one chunk that holds it | Chosen. All other chunks are reused. |

A delta snapshot after the cut may have a parent before it, which holds the deleted value. The rewrite therefore drops
every snapshot whose first layer is not after the cut. The first version left the split chunk without a base snapshot, so
states just after the cut could not be read; `HistoryRewriterTest` found that.

## How an application asks

A call that returns a `Pending` is lost if the owner crashes after the comment's deletion has been confirmed. The request is
therefore a system key, written in the same transaction and removed only after the last blob is deleted. An operator's
purge writes the same key. The key is read only after a turn that changed the host's tables, so a plain write pays nothing.

## Pins

Holding the cut at the oldest pin needs no format change, but one pin from last year would then keep every write since.
A pin that the cut passes gets a snapshot instead. A purge removes earlier pins, because a pinned state would still hold
the deleted value.

## Stored replies

A purge left the answers that deduplication stores, in the state and in the snapshot at the cut, and a repeated request
returned the deleted text. The first erasure tests missed it because their replies were empty.

| Option | What goes wrong |
|---|---|
| Remove the entries | A repeat is applied again. The table of expired keys holds only about 65,000. |
| Leave them out of the cut's snapshot only | The resident state, its images and its next snapshot still have them, and `verify` finds that snapshots differ from the replay. |
| One operation for each entry | No operation replaces a stored answer, and the record grows with the table. |
| One record that erases all answers up to a sequence, and a cut without them | Chosen. |

The record is stored as the deletion of a system key, and the markers are values that format 2 already refuses, so no format
changes. Answers without content stay: otherwise the retry of the request that purges would always fail. After
`purgeBefore`, snapshots between the cut and that record still hold the answers, so the rewrite reads them in order and drops
them up to the first clean one. The replay from the cut has the markers earlier than the owner had. The record therefore
rewrites markers too, which makes both states equal from there on; a property test verifies that over repeated purges.

The random simulation showed the price in 4 of 200 seeds: a resend that meets a marker ends with `deduplication_expired`, which
also fails the writes behind it. A confirmation with an empty reply would avoid that, but it is a wrong answer, and the erased
outcome may have held a change of the connection. The progress check now accepts that error on an object that was purged.

The search for other copies found one: a salvaged record that was also in the history stayed under `losses/` after its purge.
It found none in the deletion log of images and snapshots, which starts at the cut, or in wake-up entries, which hold no name.

## Versioned buckets

| Option | What goes wrong |
|---|---|
| Delete the versions | It needs two more permissions and every delete and overwrite of shared segments to list versions, and it removes the protection for which the operator enabled versioning. |
| Ask GetBucketVersioning | The documented policy does not allow it. |
| Look for `x-amz-version-id` | It shows that a store numbers its objects, not that a delete keeps them. |
| Write a key, delete it, and look for a delete marker | Chosen. |

On MinIO this tells an unversioned bucket from a versioned one. With versioning suspended, MinIO reports no marker, so the
older versions go unnoticed.

## A head that the owner does not know yet

Seed 1482 answered a purge with `corrupt_data`. An earlier purge's head write had timed out and was applied late. The collector read that head and
deleted a dropped chunk, while the owner still read through its old manifest. Nothing was lost. The owner's rule, to repeat a failed read if the
head has changed, now first waits for a head write in progress. A stale owner had the same false error for a client's position; that answer now passes the output gate.
The second fix came from reading, and has no test of its own.
