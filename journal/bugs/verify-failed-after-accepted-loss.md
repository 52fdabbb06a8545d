# `verify` kept failing after an accepted loss

- **Found by** an independent test of the operator's commands, by a model.
- **Symptom.** An object lost its head and was written again. The operator cleared the loss, but `verify` exited with 1 whenever the object had no owner.
  For a lost object with only a witness, `delete --force` answered `not_found`.
- **Cause.** The new head declares no loss, so nothing explained a message that it lacked. The deletion looked only for blobs.
- **Fix.** A missing message is a warning if the object's epoch began after it, because that claim has compared the head with its witness.
  For a target this compares its owner's clock with the sender's. A forced deletion also accepts a witness as evidence of the object.
- **Cost.** `verify` cannot tell a cleared loss from one that the claim missed because the witness was lost too, so that is a warning as well.
- **Tests.** `MessageAuditTest`, `ForcedDeletionTest`.
