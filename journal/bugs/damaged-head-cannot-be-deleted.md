# An object with a damaged head could be neither deleted nor recovered

- **Found by** an independent test of the backup commands, by a model.
- **Symptom.** With a flipped bit in a head, `delete --force`, `restore-backup` and `backup` all failed.
- **Cause.** A tombstone was only ever derived from the head that it replaced.
- **Fix.** `delete --force` goes to the node that runs the object, if there is one. Otherwise it reads the head again, and replaces one that it cannot decode with a tombstone whose epoch and revision come from the clock.
- **Cost.** That tombstone keeps no deduplication state.
- **Tests.** `ForcedDeletionTest`.
