# The browser store: one saver, and generations

## Problem

Eight known issues had expected failures in the TypeScript tests. Each store had its own task queue, locks and copies, so the
stores of one page passed locks and queues to each other in five ways, and could save a later write before an earlier one.
`object_deleted` guessed from positions and locks which writes belonged to the deleted object. Plain HTTP had no store.

## Decisions

**One saver for each page and partition** owns the locks and copies, and saves all in one transaction. A closed client's queues and
those that `open` has loaded are the same thing: idle copies, which the next client takes. No lock is ever transferred. A second
lock says that a queue's client runs, which replaces the marker, resumed and adopter locks.

**The generation is the erasure limit's `deletedEpoch`.**

| Option | Result |
|---|---|
| Positions, as before | A recovery from a backup brings a deleted object's positions back, and an empty object has none. |
| `Claim.baseEpoch` | An import raises it and `restore-backup` lowers it, so a late `object_deleted` would cover the restored object. |
| `ErasureLimit.deletedEpoch` | It never falls, and rises with each deletion. Chosen. |

Only `object_deleted` erases. A Welcome with a higher value does not, because `delete` followed by `restore-backup` must keep offline
edits. A cluster from a backup can serve a deleted generation again, so a Welcome lowers the record, but only if its Hello followed
the record. A delayed Welcome would otherwise undo the erasure.

**Leases only where Web Locks are missing.** The plan was leases everywhere. That was rejected by reading, not measured:

- Taking a lease is a put, which a full quota refuses, and only sending frees the quota.
- A lease cannot tell a crash from a throttled tab, so each reload would wait for it, and background tabs would lose their writes.
- Earlier libraries would need a new database version, which ends the rollback of a page. With Web Locks both share one database.

So a frozen tab on HTTPS still keeps its writes. The fencing token is in a row of its own, not in the header, because the header is
deleted with the last answer, and the earlier holder could not tell that from an eviction.

**A permit, instead of holding every write that only `localStorage` has.** Holding all would ask the user after each reload during a
save. A discard under a full quota can store no tombstone, but it can delete a row. Such writes are pending only while that row exists.

**The mirror expires with its token.** A revocation cannot reach an offline client: its run equals one without the revocation.

## Evidence

The fault simulation now has deletions, navigations in their handler, frozen tabs, browser crashes and origins without Web Locks.
The earlier library fails 21 of 60 seeds with data of a deleted object, and 7 of 30 seeds of the order test with two tabs and a full quota. With tabs of both libraries on one database, 150 of 150 pass.
Seed 303 found a bug of the first lease: a tab took the lease of queues that an eviction had just erased, and their author then
dropped its copy. An acquisition now reads the headers in its transaction. Seed 230 found that a queue whose answers only
`localStorage` had was loaded and released without end, and blocked its successors.

## Wrong guess

The store was expected to shrink by a third. The old mechanisms went, but leases, generations, the permit and the expiry are new, and
the library has more lines than before.

## A discard after a freeze, and a deletion without localStorage

A tab that had lost its lease kept its decided writes under a new id, and the new holder kept the same writes. A discard in one tab did not reach the other.
The first tab now stores a tombstone with its copy, and the holder's fence drops the old one. Refusing a decision after the lease's time was rejected: under a
full quota no lease is renewed, and only a discard frees the quota. The fault simulation checks discards of `taken_over` writes again. That alone failed none of 52 seeds, so both cases have scripted tests.

A deletion that `localStorage` refuses goes to IndexedDB, and each save reads it in its own transaction. A `BroadcastChannel` was rejected, because a tab can save and end before its message arrives.

**What is impossible.**

- At `object_deleted`, a run with a later `restore-backup` equals one without, in which the data must go at once.
- A node of an earlier release states no generation, so a late `object_deleted` cannot tell the deleted object's writes from its successor's.
- A tab that ends with no record in either storage leaves what a tab leaves that was never told.
- Without Web Locks a frozen tab equals an ended one. Its writes must be offered elsewhere, and a resend there precedes any discard after the freeze.
