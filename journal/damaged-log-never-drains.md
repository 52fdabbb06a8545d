# A log with a damaged segment was never drained (partly fixed)

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** A segment had a flipped bit, and the log's disks were gone. `delete --force` of every object exited with 0, but the log's intact
  segments kept their values, and `status` kept the problem and listed the lost disk under "Disks to keep".
- **Cause.** `LogDrain` needs the index of the whole log, and `SlotFence` the damaged slot. Only a drain deletes a dead owner's segments.
- **Fix.** While a closed log cannot be read, `LogReferenceScan` passes over all heads, all witnesses and the log's intact segments. It waits at a head that
  names the log or is unreadable, and at a witness of the log or a record that is ahead of its head. After the pass the lease becomes `DRAINED`.
  A drain of only the readable part would discard confirmed writes that putting the segment back recovers.
- **Cost.** Each node that drains such a log reads every head and witness once, four at a time, so the erasure can take hours with millions of objects.
  The values stay while any object of the log is not deleted. If an object has lost its head and has continued without it, its writes in the damaged segment can no longer be salvaged by putting that back.
- **Open.** If the damaged segment follows the lease's last renewal, the log is never closed. A fix needs a closure without a known end, which was not tried.
- **Tests.** `DamagedSegmentTest`. `DamagedLastSegmentTest.drainsTheLogAfterItsObjectsAreDeleted` is expected to fail.
