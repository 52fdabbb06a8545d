# An object hung when the second of two alarms never returned

**Found** by an independent test of the object API, by a model.

**Cause.** The repetition of an abandoned turn failed the first call of the handler in that item. With several alarms or messages in one item, that was an innocent call, and the faulty one ran again.

**Fix.** `HandlerCalls` identifies the call by its index within the item. The turn ends after the forced failure, so that it commits before another call can block. The simulation never timed out a turn that started off the loop, which is the only kind that runs several calls after a detachment. It now does.

**Cost.** None.

**Test.** `BatchTimeoutTest`.
