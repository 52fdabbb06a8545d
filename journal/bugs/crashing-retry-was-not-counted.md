# A task whose retry crashed its node did so without end

- **Found by** an independent test of the core, by a model.
- **Symptom.** A task that threw in its first attempts and crashed the node in a later one was never postponed. Nor was an object quarantined whose `onTaskResult` crashed the node after such retries.
- **Cause.** The end of any attempt cleared the task's earlier crashes, and a retry or a result after the end of the probation was not counted.
- **Fix.** A task that starts during a probation prolongs it through the batch that takes its result. A failed attempt clears only itself.
- **Cost.** The probation, with its extra commits, lasts through such a task's retries, about 4 minutes beside their own duration. Each retry of a task that a crash has interrupted delays its object by up to 0.5 s for each crash.
- **Tests.** `QuarantineScopeTest.postponesATaskWhoseRetryCrashesTheNode`, `quarantinesAnObjectWhoseLateTaskResultCrashesTheNode` and `endsTheProbationAfterTheLastRetryOfATask`.
