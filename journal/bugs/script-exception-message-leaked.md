# A script's exception message reached clients

**Found by** an independent test.

**Symptom.** The sender of a failed write, and other clients with requests in progress, got a message with a secret.

**Cause.** The node passed on the worker's text for the failure and for the reset.

**Fix.** Clients get the handler and the object. Only the log has the message.

**Cost.** A stub's caller no longer sees the reason of `ctx.abort()`.

**Test.** `transactions.test.ts`, "tells no client".
