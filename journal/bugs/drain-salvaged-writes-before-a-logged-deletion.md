# A drain salvaged the writes before a deletion in the same log

- **Found by** an earlier review, as a known issue.
- **Symptom.** A name was deleted and imported again, and lost its head, its witness and its owner. The deleted object's writes were kept as salvage.
- **Cause.** Only the witness showed that the deletion had completed. An unfinished one must be kept, because its outbox is still due.
- **Fix.** A deleted object changes no key, so a later epoch in the log that does shows the completion. The drain skips the epochs through the deletion.
  Raising the witness's erasure limit was rejected: a head that was created after the loss would then count as damaged.
- **Cost.** The second read that [the heir's link](repair-omitted-the-writes-of-an-heir.md) needs too.
- **Test.** `DrainSalvageTest.keepsNothingFromBeforeADeletionAndAnImportWithoutAWitness`.
