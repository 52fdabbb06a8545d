# `salvage --apply` refuses many small operations

- **Found by** an independent test of the salvage commands, by a model.
- **Symptom.** 2,200 writes of 200 one-byte values, 3 MB in all, are refused as needing 180 MB. Before [the reservation](large-salvage-ended-node.md), they applied with the same heap of 256 MiB.
- **Cause.** `SalvageLoad` charges 384 bytes for each operation, also for the repeats of a key.
- **Fixed later.** The charge was [measured and lowered](../decisions/salvage-rules.md) to 128 bytes for the repeat of a key.
- **Test.** `SalvageMemoryTest.appliesManySmallOperations`, which now passes.
