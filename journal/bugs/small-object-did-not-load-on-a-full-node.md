# A small object did not load on a full node

- **Found by** [a long run](stress-test-ended-node.md) of `MemoryStressTest`.
- **Symptom.** In a failover, a write of 200 bytes got `overloaded`: its object needed 1 MB to load, and the node had none available.
- **Cause.** A load reserves buffers of twice its history since the last snapshot, which can be megabytes for a state of a few kilobytes. It took them
  from the share of states as a large reservation, and so timed out while busy objects held that share or the node was over its budget.
- **Fix.** If such a load does not fit at once and its snapshot is small, its buffers come from the handlers' pool as `small_load`, and one such load always
  runs. The state grows as a small reservation. If it outgrows that, the load starts again as a large one.
- **Cost.** A node can exceed its budget by a 25th. A large object without a snapshot may read the start of its history once more.
- **Test.** `MemoryShortageTest.loadsASmallObjectWithALongHistoryOnAFullNode`.
