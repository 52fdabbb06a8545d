# A cut in format 3 misses a message between two deleted objects

- **Found by** a review of the consistent cut, by a model.
- **Symptom.** An object is copied, then gets a message, and it and its sender are deleted. The backup has the target without the message and no sender, and exits with 0.
- **Cause.** A tombstone of format 3 keeps no inbox, and the check assumes that two such objects have exchanged nothing. Format 4 fixes that.
- **Tried and undone.** Assuming the opposite closed the gap. But every backup and export then failed in a cluster with a deletion every few seconds, also
  without any message. A busy cluster would have had no backup until `enable-format 4`, which is the step that it cannot roll back.
- **Rejected.** Moving only the objects that the cut holds alive, or that have a visible message, would let unrelated short-lived objects pass.
  But a message can be forwarded through any number of them, and the last one's receiver need not have reached the bucket. Their tombstones equal those of unrelated ones.
- **Test.** `ErasureDuringCutTest.includesBothEndsOfAMessageBetweenDeletedObjectsInFormat3` is expected to fail.

**Later.** No test of this entry is an expected failure any more.
