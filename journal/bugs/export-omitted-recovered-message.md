# An export omitted a recovered message

- **Found by** an independent test of the backup commands, by a model.
- **Symptom.** A recovered sender had a pending message for a deleted target, which had applied only a later message of that name. `export` exited with 0 and omitted the entry, although the cluster went on to apply it.
- **Cause.** Only a delivery treated the messages of deleted or lost epochs like salvaged ones.
- **Fix.** `RepeatedMessages` and the delivery share `mayFollowLaterMessages`.
- **Cost.** None.
- **Tests.** `ResumedCreationTest.exportsARecoveredMessageThatItsDeletedTargetHasNotApplied`.
