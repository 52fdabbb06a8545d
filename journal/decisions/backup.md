# Backup

## Problem

An export drops the history. A slow mirror of a live bucket lost 3,000 writes that had been confirmed before it began,
and `verify` passed it. Its nodes also dialled the production addresses in the copied `members/`.

## Layout

The first two were compared by reasoning only.

| Option | What goes wrong |
|---|---|
| Mirror the bucket in a safe order, logs before heads | A restore needs a recovery without the disks, which declares a loss. No order gives a cut. |
| Ship every segment continuously | The best recovery point, but a segment may be deleted seconds after its upload, so an owner would have to wait for the backup. That is a cost on the write path. |
| Heads in place, and a catalog of positions (879ae66) | It assumed that a history only grows. A purge shortens it: a run that failed had replaced a head, and the restored cut lost a message. A head that the cluster lost starts its revisions again: a board of 41 shapes was overwritten with 2. |
| Immutable generations that share blobs under the cluster's keys | Not built. A paused erasure can delete a blob that the next run has just found and skipped, and a rule by revisions fails once revisions restart. |
| Immutable generations; every key names the generation that uploaded it | Chosen. |

Generations had been rejected because erasure would have to rewrite each one and count references. That guess was wrong
twice. Erasure can wait for expiry, which is the grace period that a mistaken deletion needs anyway. And a generation refers only to its
predecessor's keys and its own, so the oldest kept catalog alone says what is garbage, with no lock against another run.

A port that presents a generation as `heads/` and `history/` keeps one reader for `verify`, `inspect` and `export`.

The catalog stores a hash of each released head's ETag, so an unchanged object costs three thousandths of a LIST. The
modification time and size were rejected: S3 reports whole seconds, in which a head can change twice.

Ancestry compares the last backed-up record byte for byte. A position is not enough: a rewritten board passes 1.41 too.

One object is recovered by appending its records under new blob ids. Copying the blobs would be cheaper, but a deletion
collects its object's blobs again 10 s later, and would remove them before the new head is written.

## Completeness

With an owner's clock 1 s ahead, a backup had 25 of 51 confirmed writes: both the wait and the cut compared the command's
clock with the owner's stamps. The lease already has what is needed. Its `syncedEnd` values bound the committed offset, and the second
version after one that was read is created after that read.

| Cut | Result |
|---|---|
| Everything that is read | Complete, but a long scan has objects of different minutes, so a client's second write can be there without its first. |
| Up to the highest stamp in the logs | A head can have later stamps, from a clock that has since gone back. |
| Up to one time, and at least what a pass after the first wait has read | Chosen. The time keeps causality while the clocks agree, and the positions keep completeness when they do not. |

A pass before the first wait gives the positions after which messages are checked, in place of a window of 10 s. The price is
a second wait and a second GET of each changed head: a backup of two objects takes 11 s with the default lease.

A node can renew its lease while only its segments fail, and then lags without limit. If it gave up its log, a failure of `logs/` for
all nodes would stop a cluster that now keeps serving. The command cannot ask it, because the bucket has no admin address. So an
owner whose lease write overtakes an upload that has been stalled for two renewal intervals checkpoints its objects, and states the offset in its lease.

## Other comparisons of two clocks

| Where | Effect of a wrong clock | Change |
|---|---|---|
| Wake-up entries of `import` and `restore-backup` | The outbox waited as long as the command's clock was ahead | Due work has time 0 |
| First epoch of a restore | Could be below an epoch of the backup | Also above every epoch of the catalog |
| Expiry of generations | | Only the store's modification times |
| Age of deduplication entries | Each move to an owner whose clock is ahead added the difference again, up to an hour, so 25 moves could expire an entry at once | A record's stamp does not go back, unless by more than a day |
| Retention, alarms, `--at`, token expiry | They are defined by the time of day, and are wrong by the clock's error | None |
| Quarantine, the count of recent takeovers, the delay of a deletion | An object is refused or watched for longer or shorter | None: no stored data depends on them |
| A lease's time against a copy's oldest key | A torn mirror can pass, or a whole one be refused | `verify` also compares the copy with its original |

## Positions

Raising each restored head's epoch by a constant fails twice. Two restores of one backup get the same epochs, and an
object that was created after the backup has no head to raise, so it would start at 1.1 again. `cluster.json` therefore
has a first epoch for all objects: the time of the restore in milliseconds. That makes a position 5 bytes longer in a
restored cluster.

## Recognizing a mirror

A head that was copied before a checkpoint and a log that was copied after the floor rose are exactly an idle object, so
no check of their content can fail. A count of records in the lease does not help, because a head does not say which log
its records came from. A copy by GET and PUT cannot keep both its URL and the modification times. That shows that the
prefix is a copy. A lease that is open, or younger than the copy's oldest key, shows that its cluster was running.

The first version took the time of `cluster.anchor` as the start of the copying, which holds only in key order. With
`heads/` copied first, a node served a counter at 945 although 1,627 had been confirmed. The oldest key alone is not
enough either: leases that are copied first are no younger than it. Refusing open leases closes that gap, and also
refuses a whole copy of a crashed cluster, whose leases look the same.

No content of a staged copy shows that its heads are old. A digest of all heads at shutdown would, but costs every drain a full listing.
`verify` therefore compares with the original, when that is reachable and has not run since.

## Trials

These are of the layout of 879ae66. They used the emulator on an overloaded machine, so the times are upper bounds.

- Beside 2,500 writes/s, three runs were killed, and two ran at once, of which one published. The backup and the cluster
  that was restored from it both passed `verify` with all 3,149 boards.
- With 111,000 small objects and a heap of 1 GiB, the first run took 74 s, a run without changes 9 s, and the restore 52 s.
- A copy that began just after a clean shutdown was refused as torn, because the store rounds its times down to a second.
  The comparison now has a tolerance of 2 s.

## Erasure during a run

A purged or deleted object cannot go back to the cut, and its records are gone, so the message check missed what it had sent.

| Option | |
|---|---|
| Fail whenever an object is erased during a run | A cluster whose objects delete themselves would never get a backup, even without messages. |
| Raise the other ends until the cut is closed | They are already copied, and an export has already written them. Not built. |
| Look for the messages in the other ends' later records, and fail only then | Chosen. It costs a third wait and a read of the changed heads, and only in a run that meets an erasure. |

## A copy that cannot be compared

`verify` printed a warning and exited with 0, which a script takes for a pass. It now fails, and can reach an original on another store.
