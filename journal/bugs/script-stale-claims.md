# A script kept the claims of an old token

**Found by** an independent test.

**Symptom.** A demoted user who only listened stayed an administrator in `getConnections`.

**Cause.** The worker learned a principal only with that connection's own message.

**Fix.** A refresh, and a move to another socket, send the principal to the instance, in order with its events.

**Cost.** One small message for each refresh.

**Test.** `transactions.test.ts`, "has the claims of its refreshed token".
