# A callee's error reached the client despite `onFailure`

- **Found by** an independent test's record of requests, in which a live object answered 410 `object_deleted`.
- **Symptom.** A request deferred its response with `respondWith(responder, onFailure)`, another handler's exception discarded the instance, and the call failed. The client got the callee's status, code and message, also for a repeat of its key.
- **Cause.** A lost continuation was answered like a missing `onFailure`, and so was the last restart of a GET.
- **Fix.** With `onFailure`, the error is never passed on. The request gets `outcome_unknown`, as if the call had succeeded, and such a GET gets `unavailable`.
- **Test.** `DeferredResponseTest.hidesTheErrorOfACallIfTheInstanceWithItsFailureResponderIsDiscarded`.
