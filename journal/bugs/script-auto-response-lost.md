# The automatic response and its time were lost

**Found by** an independent test.

**Symptom.** `deleteAll()` removed the response. A new instance had no timestamps, so a heartbeat check closed healthy sockets.

**Cause.** The response is a stored key, and the time was a field of the instance.

**Fix.** `deleteAll()` keeps that key. The node keeps each socket's time, and gives it to the next instance.

**Cost.** None.

**Test.** `transactions.test.ts`, "keeps the automatic response and its time".
