# An abandoned turn stopped its object until an outage ended

- **Found by** an independent test on real processes.
- **Symptom.** After a handler had ignored its interrupt in a bucket outage, every request waited 30 s and ended with an unknown outcome.
- **Cause.** A state below a 32nd of the memory budget was rebuilt from its history.
- **Fix.** Every turn starts with a snapshot, and the rebuild is deleted. A snapshot only while the bucket fails would miss a turn that has started just before.
- **Cost.** With 300 states of 2,000 keys and one write in each turn, a write took 4.4 to 4.5 µs instead of 3.7, and allocated 5.4 KB instead of 1.3. At the peak, a whole write costs a node about 100 µs.
- **Test.** `BatchTimeoutTest.continuesWithoutTheBucketAfterAnAbandonedTurn`.
