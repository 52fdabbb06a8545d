# The alert for a stuck recovery ignored a damaged segment

- **Found by** a review of the code, by a model.
- **Symptom.** A recovery that waited for a damaged segment left `tenure_recovery_waiting_seconds` at 0, so `TenureRecoveryStuck` could not fire.
- **Cause.** The gauge counted only recoveries with missing disks.
- **Fix.** It also counts those that name a damaged segment.
- **Cost.** `TenureDamagedData` fires for the same segment.
- **Test.** `DamagedLastSegmentTest.shutdownEndsOnlyAfterTheSegmentIsPutBack` checks the gauge's condition.
