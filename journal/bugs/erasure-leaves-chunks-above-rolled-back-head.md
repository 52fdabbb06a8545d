# An erasure leaves the chunks that follow a rolled-back head

- **Found by** an independent test of the salvage commands, by a model.
- **Symptom.** A head was rolled back by five checkpoints. `delete` or `purge` exited with 0, and left 4 of 6 blobs.
- **Cause.** Only a claim over a missing head raises the revision above those of the blobs.
- **Fixed later.** Such an object [stops until it is repaired](../decisions/damaged-objects.md), and a forced deletion erases all its blobs.
- **Test.** `LostHeadErasureTest.deletesTheChunksAboveARolledBackHead`, which now passes.
