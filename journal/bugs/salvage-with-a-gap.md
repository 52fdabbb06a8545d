# Salvage with a gap

**Found by** an independent test of recovery, by a model.

**Symptom.** The first disk to return after a declared loss had a flipped bit, and so lacked one write. Two intact disks brought that
write later. It was dropped, listed as `APPLIED`, and skipped by `salvage --apply`.

**Cause.** An object stored only the last delivered and the first kept sequence of an epoch, and checked only that the first
record of a delivery followed them.

**Fix.** `SalvageMarks` stores both sets exactly, with their gaps. A delivery is split at each gap, and a part counts as
unchanged only if exactly the writes before it are applied.

**Cost.** Two more system keys while an epoch has gaps. Marks that the previous release wrote across a gap stay as they are.

**Test.** `SalvageOrderTest.appliesAWriteThatTheFirstDiskLacked`.
