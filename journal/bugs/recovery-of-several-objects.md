# A recovered object woke before its receiver was recovered

- **Found by** an independent test of the backup commands, by a model.
- **Symptom.** `restore-backup A B` woke A, whose message created B. B's recovery failed, and deleting B for a second attempt lost the message.
- **Cause.** Each object's wake-up entry followed its own head.
- **Fix.** The command checks and uploads all objects, then writes all heads, and then the wake-up entries. A failure stops it before the next step.
- **Cost.** One object that exists or is damaged stops the recovery of the others that the command names.
- **Tests.** `ObjectRecoveryTest.wakesNoObjectBeforeAllNamedOnesExist`.
