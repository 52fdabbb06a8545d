# A restore lost pins, alarms and deduplication state

- **Found by** an independent test of the operator's commands, by a model.
- **Symptom.** After the restore of an object that hibernated or did not fit in memory twice, its host tables were empty on the same node. No release had the bug.
- **Cause.** Such a restore computes its records from an empty state, which the release then wrote as the image of the last position.
- **Fix.** That release writes no image.
- **Cost.** The next load reads the bucket, unless an earlier image exists.
- **Test.** `LargeObjectHistoryTest.restoreKeepsTheDeduplicationState`.
