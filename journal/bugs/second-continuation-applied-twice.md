# A keyed request applied twice through a second continuation

- **Found by** an independent test of the core, by a model.
- **Symptom.** A request started two history reads, answered from one and wrote in the continuation of the other. Concurrent repeats of its
  `Idempotency-Key`, or a failover, applied that write several times. If the first read failed, the request was `refused` although it had applied.
- **Cause.** Only writes, calls and copies counted as side effects, so the first transaction stored no marker under the key.
- **Fix.** In a transaction that may write, any continuation other than the one that answers the request counts too.
- **Cost.** Such a request writes one more record, and a repeat during it gets `outcome_unknown`.
- **Test.** `PendingOperationTest`.
