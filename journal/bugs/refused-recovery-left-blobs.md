# A refused recovery left blobs without a head

- **Found by** an independent test of the operator's commands, by a model.
- **Symptom.** `restore-backup A B` recovered nothing because B existed. `verify` then failed for A, and A's first read recorded a loss.
- **Cause.** Each object was checked as part of its own upload.
- **Fix.** A first pass checks every head and reads every copy, without writing.
- **Cost.** The command reads each copy twice.
- **Test.** `RecoveryBatchTest`.
