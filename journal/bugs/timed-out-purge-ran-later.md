# A purge or a restore ran after its timeout

- **Found by** an independent test of the operator's commands, by a model.
- **Symptom.** Reads of the history stalled, and both commands timed out. Later the purge erased a state that a client had pinned since, and the restore reverted its object.
- **Cause.** A purge and a salvage did not check the deadline after their reads. A restore ignored it if the object had no later write.
- **Fix.** All three check it before they change the object.
- **Cost.** A restore or a salvage whose reads take over 60 s has to be repeated while they run. The repeat joins it and extends its deadline.
- **Test.** `CommandDeadlineTest`, for a purge and a restore.
