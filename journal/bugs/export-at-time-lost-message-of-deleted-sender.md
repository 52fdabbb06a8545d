# `export --at` lost the message of a deleted sender

- **Found by** an independent test of the consistent cut, by a model.
- **Symptom.** A sender delivered a message and deleted itself. Its target's owner had a clock 40 s ahead, so the application followed the selected time.
  The export had neither the sender nor the application, and exited with 0.
- **Cause.** `MessageCheck` compared the applications after the cut with purged senders, but not with deleted ones.
- **Fix.** It also reports a deleted sender, so the command exits with 1 without `--allow-incomplete`. The sender cannot go back, because its records
  are erased, and the target cannot pass the requested time.
- **Cost.** A tombstone has no stamps. A message is therefore reported even if it was sent after the time, unless its epoch began over 2 minutes after it, which is the
  largest skew. `export --at` of a time with short-lived senders thus needs `--allow-incomplete`.
  An export or backup of the current state with complete logs does not run this check.
- **Test.** `IncompleteExportTest.reportsADeletedSenderOnlyIfTheCutMaySplitItsMessage`.
