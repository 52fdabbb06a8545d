# A first Yjs sync on a slow link did not finish

**Found by** an earlier test of the Yjs example, by a model.

**Symptom.** A document of 600 kB never loaded at 120 kbit/s.

**Cause.** `y-websocket` reconnects after 30 s without a whole message, and messages had 512 KiB or more.

**Fix.** Open. Splitting updates at 128 KiB [erased formatting](yjs-partial-sync-erases-formatting.md), so that change was reverted.

**Test.** `yjs.test.ts`, "sends a large update and its deletions to a newcomer in small messages", is an expected failure.

This describes the Java example, which [one on the real library](../decisions/yjs-on-the-library.md) has replaced.
