# A drain drops the writes from before a restore

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** Two writes are confirmed, `restore` undoes the second, and a third follows. After the loss of the head and the owner, only the third is salvaged.
- **Cause.** The drain [leaves out the epochs before a break in the sequence](drain-salvaged-deleted-object.md). A restore's records go only into the head, so they make one.
- **Fix.** The witness has the head's deleted epoch. A drain keeps the epochs before a gap if the witness excludes a deletion. `restore-backup` stores the
  witness of the tombstone that it replaces. `salvage --apply` names the gap and needs `--force`, because the missing writes may have undone kept ones.
- **Cost.** Up to 6 bytes in a witness, and one read of it for a lost head with several epochs in the log. Writes that a purge in the gap covered are
  salvaged too, until a state from after that purge is recovered.
- **Fixed later.** A drain keeps the earlier epochs without a witness too, unless its log has [a completed deletion](drain-salvaged-writes-before-a-logged-deletion.md).
- **Tests.** Now `DrainSalvageTest.keepsTheWritesFromBeforeARestoreWithoutAWitness` and `stopsBeforeALostRestoreAndKeepsTheLaterWrite`.
