# A deletion with many idempotency keys ended nodes

- **Found by** an independent test of the object API, by a model.
- **Symptom.** With heaps of 256 MiB, the third deletion of a name that took 400,000 keys each time ended its owner, and then the node that resumed the deletion.
- **Cause.** The tombstone's builder held every entry in a tree, at about 120 bytes for 16 stored, without a reservation. Nothing tied the size of the applied work to the heap.
- **Fix.** Entries stay encoded, and one of 256 partitions is sorted at a time. The merge reserves memory, and lookups use a sparse index. A name whose unexpired entries exceed a tenth of the budget admits no new client or key. Dropping entries instead would apply repeats again.
- **Cost.** That refusal, for up to 24 hours, on heaps below 1 GiB. A resident object counts its applied work twice. Each head write still uploads all of it.
- **Limit.** [Senders are not refused](large-tombstones-end-a-node.md), so only the limit of 56 MiB bounds their entries, and a node with a small heap can get a head that a larger one wrote.
- **Tests.** `AppliedWorkTest.mergesManyKeysInASmallHeap`, `ObjectLimitTest.refusesNewKeysBeforeTheAppliedWorkOutgrowsTheMemory`.
