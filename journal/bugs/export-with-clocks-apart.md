# An export lost or invented a message when clocks were apart

- **Found by** a review of the consistent cut, by a model.
- **Symptom.** With a target's clock 30 s behind its sender's, `export --at` held a message that was applied but not sent. With it ahead, a
  message was in no outbox and not applied. `--allow-incomplete` did the same, and also lost a message to a reused name at any skew.
- **Cause.** Only the records of the last 10 s were checked. For a reused name, the sender's stamp was compared with the target's epoch.
- **Fix.** `EarlierMessages` keeps, for all earlier records, the highest cause for each pair of objects. Only if the other end lacks that one
  are the pair's records read and checked one by one. A conflict in purged records is reported. `--at` refreshes the logs before the check,
  so a complete log needs no clock. For a reused name, the tombstone's inbox of format 4 decides, or an earlier message of the same sender.
- **Cost.** `--at` and `--allow-incomplete` read each state twice and the retained history of each sender, and hold the inbox and outbox
  of each object that has used messages. `--at` waits for two more lease renewals if there are messages.
- **Tests.** `IncompleteExportTest`.

## What cannot be fixed

A sender has removed a message, and its target's log is incomplete. The target was deleted before format 4, imported, or had a declared loss,
and has no later message of that sender. Either the earlier object applied the message, or the receipt is in the missing log. The two buckets
differ only in their stamps, and they need opposite results: going back drops the sender's stored writes and repeats the message in the first, and
staying loses it in the second. The stamps decide, and the export now names the sender. Format 4 is trusted only for a removal
within 2 minutes of the claim, the largest skew that nodes allow by default, because a tombstone does not say in which format it was written.
`keepsAMessageToAReusedNameWhoseOwnerHasALaterClockInFormat3` is the expected failure.

**Later.** No test of this entry is an expected failure any more.
