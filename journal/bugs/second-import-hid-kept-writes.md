# A second import marked kept writes as applied

- **Found by** an independent test of the operator's tools, by a model. No release had the bug.
- **Symptom.** A head was lost and imported, and four writes stayed kept. After another loss and import, `salvage` listed two of them as applied,
  although no state had them.
- **Cause.** The import took a salvaged write for the predecessor of the next epoch if its sequence was one lower. A recovery reuses the
  sequences of kept writes, so a long enough run of them always has such a write.
- **Fix.** That inference is undone. The marks in an export show the fork after an import, but not after `restore-backup`, so no guard is complete.
- **Cost.** An export needs [its epoch table](import-repeated-earlier-epochs.md).
- **Test.** `OldSalvageTest.appliesWritesThatWereKeptThroughTwoImports`.
