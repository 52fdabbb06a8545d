# Many tasks of one object crashed nodes far beyond the limit

- **Found by** an independent test of the core, by a model.
- **Symptom.** One request started 200 tasks whose retry ended the process. Nodes crashed 13 times in 130 s, and 52 times in 9 simulated minutes.
- **Cause.** Crashes were counted for each task, and a crash marks at most the 16 that run. Postponing those admitted the next ones, which started from zero.
- **Fix.** An activation also counts the crashes that interrupted any of its unfinished tasks. If they are over three, and no single task accounts for all, no task starts for the duration of a quarantine. The object serves meanwhile.
- **Cost.** Its harmless and new tasks wait too. The waiting tasks keep their slots, because releasing them would decode a whole backlog. Faulty tasks cause one more crash after each such wait.
- **Test.** `QuarantineScopeTest.delaysAllTasksOfAnObjectAfterCrashesDuringDifferentTasks`.
