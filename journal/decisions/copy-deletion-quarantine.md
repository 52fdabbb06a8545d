# Copies, deletions and quarantine

Each fault here was first a failing simulation test: `CopyAtomicityTest`, `SalvagedMessageTest`, `DeletionTest` and
`FalseQuarantineTest`. Only the chosen options were built.

## A copy and its surroundings

A copy of more than one record carried a marker that only activation knew. A continuation that threw left the copy in
place under a `refused` answer. A restore left the marker, so the next activation cleared the restored keys. Salvage
dropped the marker and showed 3 of 13 keys.

| Option | Verdict |
|---|---|
| Stage the pieces in a hidden table, and promote them with one operation | Subscribers, `readWrites` and salvage would each have to expand that operation into up to 512 MiB. |
| Write all pieces in one turn, and discard them if the continuation fails | It bypasses the log's bound, and a crash still cuts the records apart. |
| Remove the marker in the continuation's transaction, and define a marked state as empty | Chosen. A copy of up to 1 MiB is one record. Subscribers still see the pieces of a larger one come and go. |

The same search found two siblings. A restore into the middle of a migration lost the migration's marker, and a restore of
a self-deleted object succeeded and was then erased.

Salvage arrives in batches of 8 MiB, and handlers run between them. Holding a larger copy back at the owner would need
unbounded state that a failover loses, so such a copy is kept for `salvage --apply`, which is atomic at any size.

## Salvaged messages

A receiver stored one order for each sender, so a lost message that salvage returned after a later one looked like a
repeat. Storing the marks of epochs with a declared loss was rejected, because a loss can be found without having been
declared, and because the receiver can lose a message too. Every loss ends an epoch on one side, so the receiver stores
ranges that never span an epoch of either. Only messages that salvage marks may fill a gap; otherwise a late call of a
former owner could be applied out of order.

## Deletion

The random simulation missed the self-deletion that a crash left undone, because its final readers activate every object.
It now checks at each head write that a deletion has a wake-up entry, and failed 3 of its first 768 seeds before the fix.

A crash between the tombstone and the removal of the blobs left the history until an operator ran `collect`. Holding the
log's floor until the erasure does not cover a deletion that is already checkpointed, so a wake-up entry now precedes the
tombstone, at one PUT and one DELETE for each deletion.

A deleted object came back because routing repeated the wake-up call. Making that call unrepeatable is not enough, since
it can also arrive while the object stops. A lookup now says whether it may create the object.

## Quarantine

An attempt counted whenever its closing record was missing: after a release, after a partition, and after a crash that
another object caused. The last was not expected: objects that fail over together also start their attempts together, and
the test quarantined a bystander. A lock for suspected work would have to span all of a node's loops. A random delay of up
to 0.5 s for each earlier crash needs no shared state, and makes a repeated overlap with a commit of a few milliseconds
rare. A bystander whose own handler takes seconds can still be caught.
