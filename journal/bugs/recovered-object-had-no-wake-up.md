# A recovered object had no wake-up entry

- **Found by** an independent test of the operator's commands, by a model.
- **Symptom.** `restore-backup A B` failed for B, which a client had opened, and reported A as recovered. A's alarm did not fire.
- **Cause.** One failed head write skipped the wake-up entries of all objects.
- **Fix.** Every created object gets its entry, unless its outbox leads to an object that was not created. The command names each such sender in an error, and a repeat starts it.
- **Cost.** None.
- **Test.** `RecoveryBatchTest`.
