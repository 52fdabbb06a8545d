# `salvage` hid the writes of an object without a head

- **Found by** an independent test of the recovery commands, by a model.
- **Symptom.** `salvage` listed nothing and exited with 0. Once the object had been opened, `--apply` refused with a conflict of schema versions.
- **Cause.** The listing took a missing head for a deletion, and an object without writes has version 0.
- **Fix.** The writes are listed as `UNKNOWN`, with exit code 1. An empty object without a version takes that of the first applied write.
- **Tests.** `ObsoleteSalvageTest.listsTheWritesOfAMissingHeadAsUnknown`, `DrainSalvageTest.keepsATailThatDoesNotContinueARolledBackHead`.
