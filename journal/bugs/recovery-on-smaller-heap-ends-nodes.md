# A recovery of large logs ended nodes that restarted with a smaller heap

- **Found by** an independent test of the segment repair, by a model. Commit `b233c640` has it too.
- **Symptom.** Three nodes with heaps of 1 GiB confirmed 70 writes of 1.06 MB while the bucket refused segments. They were killed, and restarted with 256 MiB.
  One or two exited with `OutOfMemoryError` during the recovery, in 2 of 2 runs.
- **Cause.** In heap dumps, the copies took 120 to 136 MiB, because each entry takes 2 MiB on that heap. Each node fenced three logs at once,
  and each `SlotFence` read a segment of 16 MB while it uploaded one of 7 MB.
- **Fix.** Fences with more entries than this node allows for a log run one at a time, and hold one segment at a time. One that waits for a damaged segment lets the others run.
- **Cost.** Such logs close later, and one whose keys the store does not serve delays the others.
- **Fixed later.** Nodes now also start with copies that exceed their heap: `SmallerHeapRecoveryTest` recovers 260 such writes on heaps of 256 MiB.
- **Tests.** `SmallerHeapRecoveryTest` (long) and `DamagedLastSegmentTest.blockedOversizedLogDelaysNoOtherRecovery`.
