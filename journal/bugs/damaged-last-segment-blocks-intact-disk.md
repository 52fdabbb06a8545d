# A damaged last segment blocked a log whose disk is intact (partly fixed)

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** A single node restarted with its disk after a crash, and a segment after its lease's last renewal had a flipped bit.
  The lease stayed `REVOKED` past `--recovery-grace`, its objects answered 503, and `status` listed no problem.
- **Cause.** `SlotFence` waited for a readable segment, although the disk had its entries.
- **Fix.** `SegmentRepair` encodes the segment again from the disks' entries. The content length in the damaged header selects the
  entries, and the result must have the stored length and checksum. It is then the original, so storing it equals a late attempt of
  the original create. `status` names a segment that the recovery still waits for.
- **Fix of truncation.** If the remaining bytes are a prefix of the encoding, the content length proves the entries. If several kinds fit, the
  segment becomes `RECOVERED`: as `DATA` the drain would delete what may have been a fence, and as a final segment it would hide later slots.
  The writer of a final segment may still close the lease there, so readers stop at the closure's slot, and `SegmentSweeper` deletes later ones.
  `log.pml` checks this with `TRUNCATION`.
- **Open.** A segment that has lost its content length, or has wrong bytes in both content and checksum, still blocks. So does one that another version of zstd
  would compress differently. Nothing then proves where the last segment ended. The bucket alone
  can commit an entry (R1), so replacing the segment by what the disks have could lose confirmed writes without a loss record.
- **Cost.** One more read and up to four compressions of the segment for each retry of a blocked recovery.
- **Tests.** `DamagedLastSegmentTest`, `SegmentSweepScenarioTest` and `SegmentTest`. `recoversASegmentWithoutAHeaderFromIntactDisks` is expected to fail.
