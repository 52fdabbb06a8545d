# A full object could not be loaded again

- **Found by** an independent stress test, by a model.
- **Symptom.** A board was filled until its node refused growth, and then got keyed requests. After its next release it opened on no node.
- **Cause.** Deduplication state may grow until the share of all states is used, but a load needed the state and its buffers inside that share.
- **Fix.** A load waits for at most the size up to which storage may grow. Only one load can hold that much, and it may then grow to `MemoryBudget.getMaxLoadableBytes`, which exceeds what the host's tables can add. This also opens objects that an earlier version has let grow.
- **Cost.** Such a load exceeds the states' share by up to a 16th of the budget.
- **Tests.** `LargeObjectTest.loadsAFullObjectWhoseDeduplicationStateHasGrown`.
