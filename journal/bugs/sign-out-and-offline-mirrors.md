# A sign-out deleted other users' writes, and offline mirrors outlast access

**Found by** a reading of the code and the docs, by a model.

**Symptom.** The documented sign-out deleted the database, with every user's unsent writes. Offline, a stored mirror is shown
despite an expired or revoked token.

**Cause.** The store had no way to erase one user's mirrors. Only a node knows whether a user still has access.

**Fix.** `OfflineStore.eraseMirrors(principal)` is the sign-out, and keeps all writes. The second part cannot be fixed in the
library: offline, a revoked user is indistinguishable from a permitted one, whose mirror must stay readable. Tokens are opaque to
the library, and a short-lived one expires in any offline period. An application that knows of an expiry passes `loadsMirrors:
false`, as the whiteboard does.

**Test.** `offline-store.test.ts`, "a sign-out erases that user's mirrors, and nobody's writes", and as an expected failure "shows
no stored mirror to a user whose access was revoked while offline".

**Later.** No test of this entry is an expected failure any more.
