# A purge that missed salvaged writes

**Found by** reading, and on real processes by an independent test of the known issues, by a model.

**Symptom.** After `purge` had exited with 0, `salvage --json` printed a purged value: of a kept write, or of one whose disk
returned later.

**Cause.** A purge erased only applied salvage, and left no trace by which a later delivery could recognize it.

**Fix.** A purge's transaction stores its position as a limit. Salvaged writes up to it are never delivered, and are erased by the
purge or by their own delivery. A retention sets no limit.

**Cost.** A purge gives up the lost writes before it for good; their loss record stays. A purge by the previous release has no limit,
so repeat it if a disk may still return.

**Test.** `KeptSalvageTest.erasureReachesKeptAndLateWrites`.
