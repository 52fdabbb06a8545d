# `getWebSockets()` omitted the closing socket

**Found by** an independent test.

**Symptom.** A clean-up for the last user deleted a room that another user was in.

**Cause.** The socket was removed before `webSocketClose`, and on Cloudflare after it.

**Fix.** It is listed until that handler has settled.

**Cost.** None.

**Test.** `transactions.test.ts`, "is listed during its webSocketClose".
