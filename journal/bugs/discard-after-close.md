# Discarded writes returned in the next tab

**Found by** an independent test of the client libraries, by a model.

**Symptom.** `discardHeldWrites` on a closed client succeeded and `flush()` was true, but the next tab held the write again.

**Cause.** A closed client has released its stored queues, which another tab may have adopted.

**Fix.** The call throws `client_closed`, and names the two ways that work. The whiteboard shows a notice.

**Test.** `offline-store.test.ts`, "a closed client refuses to discard the held writes that its store keeps".
