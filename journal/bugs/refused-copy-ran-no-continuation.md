# A copy that got no memory for its write ran no continuation

- **Found by** a review of the code, by a model, and reproduced in the simulation.
- **Symptom.** After a wait of 10 s for memory, `copyFrom(...).whenDone(...)` ran neither callback.
- **Cause.** The copy created its failure continuation and then refused that, which only answers a deferred request.
- **Fix.** A copy shares the refusal of other pending results, which runs the failure continuation with `overloaded` if the instance is still live.
- **Cost.** None.
- **Test.** `ContinuationInputTest.runsTheFailureContinuationOfACopyAfterTheWaitForMemoryTimesOut`.
