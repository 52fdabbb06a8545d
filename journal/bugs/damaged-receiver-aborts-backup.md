# One damaged receiver aborted an incomplete backup

- **Found by** an independent test of the backup commands, by a model.
- **Symptom.** `backup --allow-incomplete` exited with 1 and published nothing.
- **Cause.** The check of messages let the failure to read one counterpart end the command.
- **Fix.** The failure is an error of that object, which the check then leaves out.
- **Cost.** None.
- **Tests.** `ErasureDuringCutTest.visitsTheCounterpartOfADamagedObject`.
