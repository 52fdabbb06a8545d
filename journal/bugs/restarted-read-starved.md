# A restarted read starved

- **Found by** an independent test of [the restart of reads](read-continuation-ran-twice.md), by a model. No release had the bug.
- **Symptom.** On a node short of memory, 23% to 41% of large GETs got 503.
- **Cause.** The read waited for memory, and released it when it started again.
- **Fix.** It starts again at once, and its continuations wait for that memory before their code runs.
- **Test.** `ReadShortageTest.restartedReadUsesTheMemoryThatItHasWaitedFor`.
