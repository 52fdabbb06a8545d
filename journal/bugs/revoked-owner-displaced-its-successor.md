# A revoked owner displaced its successor after a rollback

- **Found by** a review of `OwnerHeadWriter`, by a model, and shown in the simulation.
- **Symptom.** An owner was cut off from its peers and its lease, and taken over. The bucket then lost or rolled back the head. The
  successor dropped the object and reported its confirmed writes as lost, instead of writing its head again.
- **Cause.** The revoked owner wrote a checkpoint and a release. The second had a higher revision than the successor's claim, so
  the successor took it for a later head.
- **Fix.** An owner replaces a head of an earlier epoch whose writes it has, whatever its revision, and continues above that revision.
  If that head is a tombstone or has another cut, blobs may be gone, so the owner reports and salvages its writes as before.
- **Tried.** A barrier between an owner's heads stops the revoked one too. But an isolated owner that cannot read its lease then no
  longer released its objects. A check only where it finds an earlier revision would miss a rollback to the expected one.
- **No fault.** An unanswered release that is repeated over a rolled-back head does no harm: a resident successor writes its head
  again, and the witness reveals the writes of one that has released the object.
- **Cost.** If `collect` runs while the revoked owner's head is in place, it can delete a chunk of the successor, which then gives `corrupt_data`.
- **Tests.** `ReplacedHeadTest.revokedOwnerDoesNotDisplaceItsSuccessorAfterARollback` and
  `unansweredReleaseHidesNoWriteOfASuccessorAfterARollback`.
