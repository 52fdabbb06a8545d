# Why erasing stored answers needs format 3

**Problem.** The operation that erases stored answers was first written as the deletion of a system key that never exists, so
that 879ae66 could still decode it. Decoding is not enough: that release replays it as nothing.

**Trial.** A bucket was written by 879ae66, purged by this release, and then written until it had a new snapshot. The `verify` of
879ae66 failed with "snapshot differs from the replay", and its node answered a repeat with 422 `idempotency_key_reused`.

| Option | |
|---|---|
| Keep the disguise | A rollback reports a whole bucket as damaged. |
| Express the erasure with the operations of format 2 | They add answers, and none replaces a client's earlier ones. |
| A new tag behind the gate | Chosen. An upgraded cluster keeps the answers until it enables format 3, and says so. |

The same change had let `collect --retention` erase answers in its cut without any record, so that an image of the object
could differ from the replay of its history. Only a purge erases them now.

Two other additions stay in format 2, because 879ae66 skips them and then behaves as it always did: the gaps after an inbox
entry, and `checkpointedEnd` in a lease.
