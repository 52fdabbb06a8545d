# A write whose upload outlasts its token is never applied

**Found by** an independent test of the client libraries, by a model.

**Symptom.** With tokens of 15 s and an uplink of 100 kB/s, a write of 2 MB and the one behind it were pending after 80 s.

**Cause.** The Refresh waits in the socket behind the Send, and the node closes the socket when the token expires.

**Fix.** A node must close at the expiry, and a client cannot interrupt a WebSocket message. During an upload, both libraries therefore
repeat the Refresh on a standby socket, and the node applies it to the [socket that it names](standby-token-reaches-another-socket.md).
The earlier Refreshes on that socket are skipped, because their tokens may have expired on the way. An
earlier node only refreshes the standby.

**Cost.** One short connection and three more calls of the access rule for each refresh during an upload, and a map entry for each
socket. A load balancer that does not hash may send the standby to another node, where it has no effect.

A [backlog of small writes](refresh-behind-small-writes.md) counts as an upload too.

**Test.** `signed-tokens.test.ts`, "confirms a write whose upload outlasts its token"; `StandbyRefreshTest`;
`AccessTest.appliesTheRefreshOfAStandbyToTheSocketOfTheSameClient`.
