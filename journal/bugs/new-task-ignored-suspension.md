# A new task ignored the suspension of its object's tasks

- **Found by** an independent test of the quarantine, by a model.
- **Symptom.** After six crashes during different tasks, the node postponed all tasks. A task that was created 75 s later started at once and crashed the node, in each of three rounds.
- **Cause.** `CrashGuard.tryAdmitTask` admitted an unsuspected task after the probation of one minute, before it checked the suspension of ten.
- **Fix.** That admission also requires that no suspension is active.
- **Cost.** Harmless new tasks wait too, as documented.
- **Test.** `QuarantineScopeTest.delaysANewTaskAfterTheProbationOfASuspendedObjectHasExpired`.
