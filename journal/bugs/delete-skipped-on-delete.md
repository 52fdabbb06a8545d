# `delete` without `--force` skipped `onDelete` and the outbox

- **Found by** an independent test of the history commands, by a model.
- **Symptom.** During a deploy, `delete` reached a node without the type, and erased an object whose `onDelete` refuses.
  On a type without `onDelete`, it dropped confirmed messages that were not delivered yet.
- **Cause.** The node that received the command decided from its own code whether the owner had to be asked.
- **Fix.** Every deletion that is not forced runs on the owner, as a transaction of the object.
- **Cost.** It activates the object. A damaged object, or one of a type that no node serves, needs `--force`.
- **Test.** `OperatorDeletionTest`.
