# A due alarm made `repair` fail every time

- **Found by** an independent test on real processes.
- **Symptom.** With a lost snapshot and a due alarm, a message or a retrying client, every repair lost its CAS.
- **Cause.** Each activation claimed the head beside its load, and released it when the load failed.
- **Fix.** A node that has met a damaged blob of an object loads it before it claims again. `repair` repeats its attempt, because each node claims once before it knows.
- **Cost.** The first activation after the damage has ended loads and claims in sequence.
- **Test.** `RepairTest.repairsADamagedSnapshotWhileNodesKeepActivatingTheObject`.
