# Unrelated crashes quarantined an object with a long task

- **Found by** an independent test of the object API, by a model.
- **Symptom.** The owner of an object whose task slept for 4 minutes was killed five times. The object then answered `quarantined`.
- **Cause.** A task counted like a request, although it runs long enough for any crash to interrupt it. The false quarantine in seed 15 of `BackgroundWorkTest` also came from three attempts of a task.
- **Fix.** Such a task is postponed for the duration of a quarantine, and then gets one attempt. Its object serves meanwhile.
- **Cost.** A healthy task can still be postponed, because the host cannot tell what ended a process. The delay starts again at each activation, and the object stays on probation during it.
- **Test.** `QuarantineScopeTest.holdsATaskThatCrashesTheNodeUntilTheQuarantineEnds`.
