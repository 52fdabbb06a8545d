# A forced deletion did not free an object of a damaged log

- **Found by** an independent test of the recovery commands, by a model.
- **Symptom.** A client had requested an object whose closed log had a damaged segment. After `delete --force`, that node went on answering 503.
- **Cause.** The activation waited for the tail, and never read the head again.
- **Fix.** While requests wait for a tail, the activation reads the head every 5 s, and starts again from a later revision.
- **Test.** `DamagedSegmentTest.forcedDeletionEndsAnActivationThatWaitsForTheTail`.
