# Large Yjs awareness caused endless reconnects

**Found by** an independent test of the client libraries, by a model.

**Symptom.** With a state of 20 kB, the author's socket closed again and again.

**Cause.** The state was the connection's attachment, which has at most 16 KiB.

**Fix.** States are in the object's memory, up to 1 MiB in all. Beyond that they are only relayed.

**Cost.** A newcomer sees a state that was not kept at its next renewal.

**Test.** `yjs.test.ts`, "relays an awareness state of N bytes".
