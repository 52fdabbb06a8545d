# An object's abandoned threads accumulated across activations

- **Found by** an independent test of the core, by a model.
- **Symptom.** A handler that ignored its interrupt left two threads in each activation. With short timeouts, one object took all 64 slow-turn threads of its shard, and healthy objects got 504.
- **Cause.** The count belonged to the activation, so an idle release reset it. A blocked `onDeactivate` was not counted at all.
- **Fix.** The shard counts abandoned threads by object id, including those of `onDeactivate`.
- **Cost.** An object with two blocked `onDeactivate` calls answers `quarantined` on that node until one returns. While two threads are abandoned, `onDeactivate` does not run.
- **Test.** `BlockingHandlerTest.countsTheAbandonedThreadsOfEarlierActivations`.
