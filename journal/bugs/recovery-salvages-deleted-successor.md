# After a recovery, a deleted successor's late writes are salvaged

- **Found by** an independent test of imports and recoveries, by a model.
- **Symptom.** A reused name loses a write with a declared loss, is deleted, and is recovered from an earlier backup. The returning disks store that write under `losses/`.
- **Cause.** By reading, the recovery lowers the head's deleted epoch to the backup's, and the salvage reads only the head.
- **Fixed later.** A recovery no longer lowers the [erasure limit](../decisions/erasure-limit.md).
- **Test.** `RecoveryWithSalvageTest.keepsTheDeletionBeforeARecoveryInTheWitness` checks the limit, but not the returning disks.
