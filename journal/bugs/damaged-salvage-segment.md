# A damaged salvage segment

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** With a flipped bit in one salvage segment, every `purge` and `delete` exited with `corrupt_data`, while `verify` passed.

**Cause.** An erasure must search every salvage segment, and stopped at the first damaged one. `verify` read nothing under `losses/`.

**Fix.** `verify` reads the segments. An erasure handles the intact ones first, and its error names the key and the remedy.
A key under `salvage-indexes/` lists each segment's objects, so the erasure of any other object skips a damaged one.

The erasure of its own objects still fails, as anything does that needs a damaged key: most of the segment may be readable, so
success would be false, and to delete it unasked could destroy the only copy of a confirmed write.

The previous release and `restore-backup` store segments without an index, so their damage still failed every erasure. An erasure reads all
segments anyway, and now stores their missing indexes.

**What cannot be fixed.** A segment that is damaged before that may hold any object: neither its key nor its loss record names
them, and a tombstone has dropped the loss entries of its head.

**Cost.** One PUT for each salvage segment. The first erasure on each shard adds a rejected PUT and a GET for each.

**Tests.** `BucketCommandsTest.verifyReportsADamagedSalvageSegment`, `KeptSalvageTest.deletesAnUnrelatedObjectAlthoughASalvageSegmentIsDamaged` and
`erasureStoresTheMissingIndexOfASalvageSegment`. `deletesAnUnrelatedObjectBesideADamagedSegmentWithoutAnIndex` is an expected failure.

**Later.** No test of this entry is an expected failure any more.
