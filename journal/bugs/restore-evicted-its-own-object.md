# A restore evicted its own object

- **Found by** an independent test of the operator's commands, by a model.
- **Symptom.** The first `restore` of a large object after heavy writes failed with `overloaded`, or with "is changing its owner".
- **Cause.** An object counted as idle while a command read its history, so memory pressure evicted it. A release ended the claim
  under the command. After a hibernation, the restore reloaded the current state beside the earlier one, where it did not fit.
- **Fix.** An object is not idle while an operator's command runs on it, up to the command's deadline. The restore of an object
  that already hibernates does not load the current state. An edit cancels a reload that a request has started.
- **Cost.** A command delays the eviction of its object by up to 60 s. The restore of a hibernating object writes the whole state.
- **Test.** `LargeObjectHistoryTest`.
