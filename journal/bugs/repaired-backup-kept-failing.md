# A repaired backup kept exiting with 1

- **Found by** an independent test of the operator's commands, by a model.
- **Symptom.** After the loss of one version key, `backup --repair` and all later runs published, but exited with 1.
- **Cause.** The search for the blobs of failed runs read the oldest version of every object, although no erasure was due.
- **Fix.** An unreadable version is an error only if an expired version of that object waits for it.
- **Cost.** Blobs of that object which a failed run left without a version stay until the damaged generation expires.
- **Test.** `BackupRepairTest`.
