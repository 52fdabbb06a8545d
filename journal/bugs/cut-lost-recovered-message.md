# A backup or export lost a recovered message

- **Found by** a reading of the backup commands, by a model, and reproduced with the commands on prepared histories.
- **Symptom.** A recovered sender delivered a message after a later one of its name. The cut had the removal from the outbox without the application, and reported no defect.
- **Cause.** `MessageState.includes` counted every order below the target's highest as applied.
- **Fix.** It looks the order up in the inbox's ranges, as the target does.
- **Cost.** A cut also reads the target's later records for a message that a loss or a deletion has removed from those ranges. `export --allow-incomplete` can name its sender.
- **Tests.** `ErasureDuringCutTest.includesTheApplicationOfARecoveredMessageThatFollowsALaterOne` and `IncompleteExportTest.keepsARecoveredMessageThatFollowsALaterOne`.
