# A damaged segment blocked a forced deletion

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** A closed log had a damaged segment, and its disks were gone. `delete --force` of its objects timed out.
- **Cause.** The deletion waited for the object's tail, to keep the work that it had applied.
- **Fix.** After 5 s without the tail it reads the log's segments, and writes the tombstone if one is damaged or missing.
  The name can then be reused, or recovered from a backup.
- **What cannot be fixed.** The log's other objects wait, because the segment may hold confirmed writes of any of them, and a
  disk may return. The tombstone lacks the applied work of the unread tail.
- **Cost.** One more read of the log for a forced deletion whose tail is slow.
- **Test.** `DamagedSegmentTest`.
