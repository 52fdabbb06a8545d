# A log with a damaged segment was never drained

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** A segment had a flipped bit, and the log's disks were gone. `delete --force` of every object exited with 0, but the log's intact
  segments kept their values, and `status` kept the problem and listed the lost disk under "Disks to keep".
- **Cause.** `LogDrain` needs the index of the whole log, and `SlotFence` the damaged slot. Only a drain deletes a dead owner's segments.
- **Why it stayed open.** The log is the only list of its objects, so a node cannot tell which have writes in the damaged
  segment. A drain of the readable part would discard confirmed writes that putting the segment back recovers. A safe fix needs evidence that
  no head depends on the log, from a scan of all heads, or an operator's command that gives up the segment with a loss record.
- **Tried and undone.** A scan of all heads, witnesses and intact segments removed a closed log on which none depended. An independent test then
  lost a confirmed write without a record in two ways: a lost head was put back after the scan had passed it, or a client's read replaced the witness of a lost head.
  In both, the log's intact disk returned afterwards. A scan is therefore no lasting evidence.
- **Tests.** `drainsTheLogAfterItsObjectsAreDeleted` in `DamagedSegmentTest` and `DamagedLastSegmentTest` is expected to fail.

**Fixed later,** by that command: [`repair --log`](../../docs/operations/repair.md#repairing-a-log). No test of this entry is an expected failure.
