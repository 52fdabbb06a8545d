# Yjs awareness was attributed to the wrong client

**Found by** an earlier test of the Yjs example, by a model.

**Symptom.** A client that began with a null state was never relayed, and its close removed another's state.

**Cause.** A connection owned the first client id that it sent, and clients repeat the states of others.

**Fix.** Only a newer clock is relayed, so a repetition claims nothing. A client that has reconnected still ignores the others'
states until their renewal, because it remembers their clocks.

**Test.** `yjs.test.ts`, "relays the awareness of a client that first repeated that of another".
