# In Node 22, a refused upgrade left writes pending

**Found by** an independent test of the client libraries, by a model.

**Symptom.** A wrong URL gave no `upgrade_refused`, and the process still ran 40 s after `close()`.

**Cause.** The library preferred the global WebSocket, which hides the response and has no `terminate`.

**Fix.** It uses `ws` unless that is the browser stub.

**Test.** `connector.test.ts`, "reports a refused upgrade in a Node that has a global WebSocket".
