# After a 503, clients behind a balancer retried the same node

**Found by** an independent test of the client libraries, by a model.

**Symptom.** A node that had just started refused 250 to 500 clients up to 9 times each.

**Cause.** Only a Close frame raised the attempt number that the balancer hashes.

**Fix.** A 503 to the upgrade raises it too. A browser hides the status, so there every failed handshake counts. The TypeScript
library cycles through three numbers.

**Cost.** A browser that was offline may first connect to a node that forwards.

**Test.** `connector.test.ts`, "after N refused upgrades"; `ObjectConnectionTest.numbersTheAttemptAfterARefusedUpgrade`.
