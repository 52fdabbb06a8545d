# A purge before an expired time kept stored answers

- **Found by** an independent test of the operator's commands, by a model.
- **Symptom.** After a retention had cut the history, `purge --before` an earlier time reported success, and an answer from
  before that time was still returned.
- **Cause.** The time's sequence is unknown after the cut, and was taken for 0.
- **Fix.** The purge goes through the start of the history, or through the first pinned state after that time.
- **Cost.** Answers between that time and the cut are erased too, so their repeats get `deduplication_expired`.
- **Test.** `PinRetentionTest.purgeBeforeAnExpiredTimeErasesStoredAnswersAndKeepsLaterPins`.
