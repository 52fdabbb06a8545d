# `getConnections` was in random order after a failover

- **Found by** an independent test, by a model.
- **Symptom.** The list had the order in which sockets resumed, and a move put a connection last.
- **Cause.** Nothing recorded when a connection was opened.
- **Fix.** Each has its activation's epoch and a number. The gateway keeps them after the saved state, where earlier releases ignore them.
- **Cost.** Connections that an earlier release has saved come first, in the order of their resumption.
- **Tests.** `ConnectionOrderTest`, `instance.test.ts`.
