# Recovering an outage's backlog ended the surviving nodes

- **Found by** an independent test with heaps of 256 and 512 MiB: 6,000 boards, a backlog of 55 MiB in each log, and one crash.
- **Symptom.** Both survivors exited with `OutOfMemoryError`, and again after each restart. No write was lost.
- **Causes.** Four, of which only the first was suspected:
  1. Each recovery held a segment of 16 MiB and a page from each disk, on any heap, without a reservation, for any number of logs.
     Scans read up to 24 segments ahead whatever their size.
  2. A drain read all segments of a recovery at once to empty them.
  3. Checkpoints moved the backlog from the disk back into the heap, as up to 32 KiB of inline records in each head: 59 MiB on one node.
  4. Activations that waited for a recovery held their heads without a bound or a reservation: 39 MiB for 2,000 of them.
- **Fix.** See [the memory of recoveries](../decisions/recovery-memory.md).
- **Cost.** A node whose budget is over half used makes one more PUT for a checkpoint whose records would have stayed in the head.
  A recoverer that lacks more than a 16th of a segment makes one more round trip to the disks.
- **Test.** `RecoveryMemoryScenarioTest`.
