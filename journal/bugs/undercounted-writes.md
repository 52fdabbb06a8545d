# status undercounted the writes that are only on disks

**Found.** An independent test of the operator's tools, by a model. 2,000 pipelined writes were shown as "up to 38".

**Cause.** The report subtracted offsets, and one offset holds a batch of writes.

**Fix.** Owners and followers count records. A count that only a node of an earlier release could give is `unknown`.

**Cost.** A status request scans the entries that are not uploaded, each full page of them once.

**Test.** `RecordCountTest`, `StatusReportTest.countsWritesInsteadOfOffsets`.
