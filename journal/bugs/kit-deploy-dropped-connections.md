# The test kit's `deploy` dropped connections

- **Found by** an independent test of the clients, by a model.
- **Symptom.** `onClose` and `onOpen` ran, and a subscription from `onMessage` ended. A rolling restart of real nodes does neither.
- **Cause.** The simulated client could not move its connection to another node.
- **Fix.** The kit's clients follow the Move of a node that shuts down.
- **Test.** `DeployTest` in `testkit`.
