# An idle script with a timer never left memory

**Found by** an independent test.

**Symptom.** Objects with a `setInterval` filled the node, which then refused new ones.

**Cause.** Any timer made an instance busy.

**Fix.** Without a socket, timers and I/O count for 70 s after the last event, as on Cloudflare.

**Cost.** Longer background work needs an alarm.

**Test.** `ScriptEvictionTest`.
