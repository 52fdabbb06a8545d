# A deferred witness relied on a record that was only on disks

- **Found by** a seed of the reference model, which was then excluded, and again by an independent audit.
- **Symptom.** A log lost its disks, and the bucket rolled a head back within its epoch. The object continued from the earlier head.
- **Cause.** A checkpoint deferred its witness to its last record, and the floor passed that for a later one, although neither was in a segment.
- **Fix.** Only a record in a segment stands in for a witness. Storing the witness otherwise would have undone the saving, because a busy object's last record is never uploaded yet.
  So a background checkpoint waits up to 2 s for the segment before its CAS, outside the limit on concurrent checkpoints.
- **Tried.** Storing the witness at once after the checkpoint that precedes a move raised the median stall from about 95 to 166 ms, because it failed the target's CAS. That one waits for the segment after its CAS.
- **Cost.** A background checkpoint ends up to a segment interval later. A large one, or one that a caller waits for, usually stores its witness.
- **Tests.** `DeferredWitnessTest.refusesARolledBackHeadWhoseLastWriteWasInNoSegmentOfItsLostLog`; two mutations of `deferral.pml`. The reference model again damages such heads, except within 200 ms of the outage.
