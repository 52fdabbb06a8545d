# Spurious conflicts made healthy nodes give up their leases

- **Found by** an independent test with runs of 409 on single keys, which all nodes met alike.
- **Symptom.** A node withdrew for its access to the bucket, and its objects failed over.
- **Cause.** The bucket probe repeated a rejected write on the same key without end. A run of conflicts therefore looked like a stall, while the peers' probes passed on their own keys.
- **Fix.** A rejection is an answer. The probe goes on, and only does not count as a pass against a peer.
- **Cost.** None measured. A node whose every conditional write is rejected no longer withdraws by itself, and is revoked when its lease stops changing.
- **Test.** `PartialFailureScenarioTest.nodeDoesNotWithdrawBecauseTheKeysOfItsProbeConflict`.
