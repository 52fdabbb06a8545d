# A late heap sample made a handler look larger

- **Found by** CI on a loaded machine.
- **Symptom.** A handler that retained arrays without bound got a retryable `overloaded` instead of `handler_failed`. At a load of about 40 on
  32 cores, that happened in 21 of 40 runs.
- **Cause.** `HeapGuard` keeps room for twice the most that a handler allocated between two samples, since a collection inside the JDK may double
  without a check. A sampler that got no CPU took hundreds of checked arrays for one such step. The heap then seemed full before the handler
  had passed the size at which it counts as the cause.
- **Fix.** Arrays that were checked one by one do not count toward a step.
- **Test.** `RunawayHandlerTest.failsOnlyTheHandlerThatWouldExhaustTheHeap`, which then passed 40 of 40 runs at a load of about 90.
