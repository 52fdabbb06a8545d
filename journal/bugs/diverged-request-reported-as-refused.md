# An applied request was answered with the outcome `refused`

- **Found by** an independent test of recorded histories, by a model.
- **Symptom.** A keyed request with `Tenure-Last-Position` applied, its object was deleted, and it got 409 `history_diverged` with the outcome `refused`.
- **Cause.** After an interrupted attempt, the gateway changed the outcome of every error to `unknown`, but a divergence is a result of another type.
- **Fix.** A divergence after an interrupted attempt has the outcome `unknown`, and still has `survivingPosition`. This also covers a declared loss between the attempts.
- **Cost.** None.
- **Test.** `RepeatAfterDeletionTest.reportsAnUnknownOutcomeIfTheRepeatOfAnInterruptedRequestDiverges`.
