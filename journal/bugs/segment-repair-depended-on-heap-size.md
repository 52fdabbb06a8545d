# The repair of a large segment failed on a smaller heap

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** A node with a heap of 1 GiB uploaded 13 writes of 1.1 MB as one segment, which got a flipped bit. After a restart
  with 480 MiB the recovery waited for that segment, although the disk had its entries.
- **Cause.** `SlotFence` limited the candidate entries by their weight, which includes the padding of large arrays on this heap.
  The recoverer's run was shorter than the owner's segment.
- **Attempt.** A limit without the padding repaired the segment. A second independent test then ended all three nodes with heaps of 250 MiB, after each restart,
  so it was undone. `Segment` sized its buffer by the padded weight, and filled one for each step of its search.
- **Fix.** All known entries are candidates, and the damaged header's length selects among them by arithmetic. An encoding's buffer has the content's size.
  Such a log is also [fenced one segment at a time](recovery-on-smaller-heap-ends-nodes.md). Both independent tests pass.
- **Cost.** A repair can encode a larger segment than its node would upload, and reserves no memory.
- **Tests.** `DamagedLastSegmentTest.repairsASegmentThatExceedsTheLimitsOfTheRecoverer`, and for the attempt `SegmentTest.rebuildAllocatesOnlyTheBuffersOfOneEncoding`.
