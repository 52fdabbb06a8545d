# Unrelated purges and deletions blocked backups in format 3

- **Found by** an independent test of the operator's commands, by a model.
- **Symptom.** An object that had once sent a message kept purging, others deleted themselves, and `backup` exited with 1 after 12 rounds.
- **Cause.** In format 3 a tombstone has no inbox, so each purged object that had ever used its outbox counted as its possible sender in every round.
- **Fix.** A purged object whose outbox is the same as in the cut is not moved forward for an unknown message.
- **What remains.** If it also keeps sending, neither state says where those messages went, and the run fails until format 4 is enabled.
  `findsACutInFormat3WhileAnActiveSenderPurgesBesideDeletions` is the expected failure.
- **Cost.** None.
- **Test.** `ErasureDuringCutTest`.

**Later.** No test of this entry is an expected failure any more.
