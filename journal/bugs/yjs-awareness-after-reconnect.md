# A Yjs client lacks the others' awareness after a reconnect (open)

**Found by** an earlier test of the Yjs example, by a model.

**Symptom.** The others' cursors are missing for up to 15 s.

**Cause.** `y-websocket` drops the others' states when its socket closes, but keeps their clocks, and ignores a state without a newer one.

**Attempt.** When a socket opened, the object sent each owner its own state with the next clock, which the owner adopted and announced.
Raising the clock only for the reader would hide the owner's next change.

**Why it was undone.** An independent test of the clients, by a model, found two regressions that need no fault:

- N staggered joins cost about N^3/3 messages: 2,538,510 instead of 40,400 for 200 clients. With 50 states of 20 kB, sockets closed as `overloaded`.
- The renewal replaced a client's own state with its JSON copy, so a `Date` became a string and a `Map` became `{}`.

Coalescing the renewals would bound only the first.

**Test.** `yjs.test.ts`, "shows the awareness of others to a client that has reconnected", is expected to fail.
