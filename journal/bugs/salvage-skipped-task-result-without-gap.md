# `salvage --apply` skipped a task result without a gap

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** After `restore-backup`, the confirmed result of a task that the backup had pending was listed as applied, but none of its
  operations was.
- **Cause.** A regression of [the check for gaps](salvaged-removal-of-another-outbox-entry.md). `SalvageEdit` passed 0 as the surviving
  sequence, and `restore-backup` writes no salvage marks, so every write seemed to follow a gap.
- **Fix.** `SalvageEdit` takes the surviving sequence from the epoch table, and from the history itself if the loss is older than that table.
- **Cost.** One more search of the history for each such epoch.
- **Second fix.** A result was still skipped and listed as applied if its epoch follows another with lost writes. Consecutive sequences do not show that the later epoch
  continued those writes: it may have started without them, and its own first writes may be missing. The result names only an outbox id,
  so applying it could remove an unrelated message. Skipping it only runs the task again. By reading, the same holds for a result in a
  later epoch than that of an export whose imported records have expired, and for an undeclared loss that is older than both the table and the retention.
  `salvage --apply` now refuses such a result. With `--force` it applies the other writes, keeps the result, and exits with 1.
- **Fixed later.** `salvage --position` [selects](../decisions/salvage-rules.md) such a result, and `--force` applies it.
- **Tests.** `SalvageEditTest`; `SalvagedTaskResultTest`, whose `appliesTheResultOfATaskFromAnEarlierLostEpochOnlyByItsPosition` covers the later fix.
