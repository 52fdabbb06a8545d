# A node started on a torn copy

- **Found by** a review by a model, and shown on real processes by an independent test, also by a model.
- **Symptom.** A prefix was copied through a directory, with its heads from before the shutdown. A node started on it, and a confirmed write was missing.
- **Cause.** Nothing in such a copy shows that it is torn, and only `verify` compared it with its original.
- **Fix.** A node refuses a copy until a full `verify` has compared it and written `cluster.verified`. `verify` also compares each inbox and each last delivery with the other end, which finds a stale head without an original.
- **Cost.** `verify` needs to write one key to a copy, and reads the records of senders twice.
- **Tests.** `FirstBackupLayoutTest.nodeAdoptsACopyOnlyAfterVerifyHasComparedIt` and `MessageAuditTest`.
