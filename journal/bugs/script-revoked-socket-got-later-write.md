# A script's revoked socket got the next write

**Found by** an independent test.

**Symptom.** A key that was stored after `close` or `unsubscribe` reached that socket.

**Cause.** A commit had all writes before all output.

**Fix.** A commit has them in program order. SQL pages go first, so that they do not look like a later write.

**Cost.** None.

**Test.** `transactions.test.ts`, "gets only the writes before its revocation".
