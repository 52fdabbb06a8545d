# A crash in output or in a task was never quarantined

**Found** by an independent test of the object API, by a model. A node crashed on every resend of one message.

**Cause.** The record that cleared a batch's attempt committed together with the batch, before its output was released. Tasks were not counted, and ran during a quarantine.

**Fix.** That record now follows the release. A task counts as an attempt from its start to its end, and no task starts during a quarantine. The stored marker has the same layout.

**Cost.** During a probation, a batch waits for two commits instead of one, and a task for one more before it starts. A task that five crashes in a row interrupt is [postponed](interrupted-task-quarantined-object.md).

**Test.** `QuarantineScopeTest`. A first version counted the end of a task as an attempt too, and quarantined a healthy object in 1 of 120 seeds of `BackgroundWorkTest`. This one passed 500.
