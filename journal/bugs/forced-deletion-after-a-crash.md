# `delete --force` failed for a retired type after a crash

- **Found by** an independent test of the operator's commands, by a model.
- **Symptom.** An object had been resident without new writes when its node was killed. After its type was retired, every
  `delete --force` failed with `unknown_type`.
- **Cause.** Its head went on naming that owner, and only a head without one was deleted without an activation.
- **Fix.** So is a head whose owner's log is closed and has no tail for it.
- **Cost.** None.
- **Test.** `OperatorDeletionTest.forcedDeletionErasesAnObjectOfARetiredTypeWhoseOwnerCrashed`.
