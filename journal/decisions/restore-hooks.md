# Keeping keys out of a restore, and telling the application

## Problem

A restore replaced the whole state without the application. It gave a revoked user access again, and left indexes in other objects stale.

## Options

They were compared by reading; none was measured.

| Question | Chosen | Rejected |
|---|---|---|
| Which keys stay | Prefixes in the annotation. The edit deletes only the ranges between them, so it also works after the current state was dropped for lack of memory. | A predicate or a handler: both need the current state beside the earlier one. |
| When the handler runs | The restore's record stores a notice. The activation runs `onRestore` and removes it, before any other work. | Inside the restore's record. A restore of any size is an edit of a stopped object, possibly without its alarms and outbox in memory, and an older state must first be migrated in several transactions. It would work for small objects only. |
| Which types get a notice | Those that override `onRestore` | All: each restore would cost a wake-up entry, an activation and a record. |

So the notice is atomic with the restore, and the handler's writes are the next record. It cannot refuse a restore, and readers of the bucket
can see the state between the two. A subscriber cannot: one that has missed a record with a notice gets the state in place of the changes.

## Not solved

Kept keys have the current schema, and a restore from before a migration runs that migration over them again. Refusing such a restore would
prevent the undoing of a bad migration, and hiding the keys from `onMigrate` is wrong if a deploy follows before the activation.
