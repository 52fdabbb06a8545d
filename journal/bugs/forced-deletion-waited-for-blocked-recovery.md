# A forced deletion waited for a recovery that could not end

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** A segment after the lease's last renewal was damaged, and the log's disks were gone. `delete --force` of its objects timed out.
- **Cause.** The recovery cannot place its fence past that segment, and the deletion waited for the closed lease.
- **Fix.** The deletion needs only that the owner releases no more output. That holds once the lease is revoked and 1.25 lease durations
  have passed since its last renewal (R3, R10). The deletion then reads the segments, and writes the tombstone if one is damaged.
  An activation that waits for the recovery starts again when it finds that tombstone.
- **Cost.** The tombstone lacks the applied work of the unread tail. An activation with waiting requests reads its head every 5 s during a recovery.
- **Test.** `DamagedLastSegmentTest`.
