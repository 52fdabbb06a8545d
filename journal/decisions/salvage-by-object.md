# Salvage is stored by object

## Problem

Salvaged writes were segments of a log, which mixed objects. Every erasure had to find and rewrite them, so it needed an index, and one
damaged segment without an index failed all erasures. Five callers each inferred which writes were erased: from the claim, which a recovery
lowered, or from the state, which needed memory. The expected failures of `KeptSalvageTest` and `DrainSalvageTest` showed both.

## Options

| Option | Result |
|---|---|
| Keys that the head references | Rejected: salvage is needed when the head is lost. |
| A key for each run of an object, rewritten by CAS | Rejected by reading: a rewrite that meets a deletion must create the key again or fail, and a recovery's copy would share the key of erased writes. |
| Create-only keys; a partial erasure stores the rest and deletes the key | Chosen. |

The store reads the erasure limit itself, so no caller filters. Storing one run costs 7 requests: two listings, two reads each of head and
witness, and the PUT. The first three only keep erased values out of a versioned bucket. An erasure of an object without salvage costs two
listings, one more than before. These are counts from the code; nothing was timed.

`tools/model/salvage.pml` passes with 3.2 million states, and its six mutations fail. "Store, then read the limit; raise the limit, then
list" is not enough by itself. The model also needs these:

- An eraser that splits a key is a writer, so it lists again.
- A reader that finds a listed key missing lists again.
- A repeated writer compares the limit with all its records, not only with those that this attempt stored.

## Discarding

A mark in the object's state would need the object to run, and would leave the values in the bucket. Deleting the key alone would let a second
disk bring the write back. So a discard stores an empty marker key, which writers see in the listing that they make anyway.

## Migration

Old segments are read in place, because a cluster in format 4 must still roll back. Each erasure, which needs format 5, first divides the
segments that it finds. A flag for "migration done" was rejected: a restored backup, or a key that is put back, brings segments again.

A damaged old segment names no objects. Failing every erasure was the bug, so it fails only those of the objects in its index, and `verify` and `salvage` exit with 1. The cost
is that its unreadable bytes outlast a deletion until the operator deletes the key.

The deleted epoch of a format 4 witness is no limit: a recovery of that release left kept writes below it. `SalvageMigrationTest` has such an
object. Its archive was written by the classes of `4cbd8af1`: simulated nodes for the losses, and the real `backup` and `restore-backup`.
