# On a full node, an object that reads its state in `onActivate` stops serving

Open. No fix was tried.

- **Found by** an independent test of the memory fixes, by a model.
- **Symptom.** Four objects grew until their node, with a heap of 256 MiB, was full. Their `onActivate` read each value and retained none. Small GETs then got
  `overloaded` after 10 s, and so did a request that calls `deleteObject()`, in 2 of 2 runs. The previous release refused 6 of 77 reads in one run, but not the deletion.
- **Cause.** A refused write discards the instance. The next `onActivate` is charged for every copy that it reads, which exceeds the handlers' share.
  By reading, the node's one overcommit is taken or finds no heap, and the reservation that the request then waits for needs an eviction of busy objects.
- **Why it is open.** Keeping the instance would keep the fields of a rolled-back write. Not charging the reads would let an `onActivate` that retains them end
  the node. [Blocking handlers for an overdraft](memory-shortage-discarded-instances.md) starved small requests.
- **Test.** `MemoryShortageTest.activatesAnObjectThatReadsItsStateOnAFullNode` is expected to fail.
