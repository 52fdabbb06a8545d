# The answer of a request whose call failed was not stored

- **Found by** an independent test of the object API, by a model.
- **Symptom.** A keyed request got 400 when its call was refused, and its repeats got 503 `outcome_unknown`.
- **Cause.** Host errors are not stored, so that a repeat can succeed. A request that has had side effects never starts again, so its repeats found only the marker.
- **Fix.** Such a request stores its error as its answer.
- **Cost.** One record.
- **Unchanged.** `respondWith` without a failure handler answers with a host error, as documented. That has the callee's code and message, and not its HTTP status. That status describes the call: a callee's 401 or 404 would be wrong about the client's request. A failure handler can map the code to a status.
- **Test.** `RefusalTest.repeatsTheAnswerOfARequestWhoseCallFailed`.
