# Over 4 MiB of offline Yjs edits never sync

**Found by** an earlier test of the Yjs example, by a model.

**Symptom.** The socket closes with 1009, and reconnects without end.

**Cause.** `y-websocket` uploads all that the object lacks in one message, which exceeds the host's limit.

**Fix.** None is possible in the example. The gateway refuses the message before a handler runs. A state vector can ask only for a
suffix of a client's edits, so the object cannot fetch them in parts.

**Test.** `yjs.test.ts`, "syncs over 4 MiB of offline edits", is an expected failure.

This describes the Java example, which [one on the real library](../decisions/yjs-on-the-library.md) has replaced.

**Later.** No test of this entry is an expected failure any more.
