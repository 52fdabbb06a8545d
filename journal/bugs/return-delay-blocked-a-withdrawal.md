# A node that waited to return kept another from withdrawing

- **Found by** an independent test.
- **Symptom.** Of three nodes, the one without the bucket served on, and its activations timed out for 37 s.
- **Cause.** A withdrawal needs half of the nodes to serve, and the repaired node waited out its delay.
- **Fix.** A repaired node returns once it has passed two probes for a stalled peer that needs it.
- **Cost.** A node with an intermittent fault can return early.
- **Test.** `OverloadScenarioTest.nodeWithoutTheBucketWithdrawsWhileAnotherWaitsToReturn`.
