# A Yjs sync erases a marker that was redundant in an earlier version

**Found by** a model that read [the division of a sync](yjs-partial-sync-erases-formatting.md).

**Symptom.** One author made the first word bold, and left. Another, who had not received that yet, made the line bold, added 600 kB and
removed the bold again. The first word stayed bold until a newcomer opened the document, and then lost its bold for everybody.

**Cause.** The first message ends after the 600 kB. In that version, one bold marker overrides the other, so the newcomer's Yjs deletes it and
uploads the deletion. On Yjs alone, a reader that applies these updates one by one, as a connected editor does, erases the same marker.
In 80,000 random histories of one author, half of them with undo, no boundary changed the formatting.

**Fix up to 4 MB.** A document with a format marker is divided only where a message would merge over 4 MB of stored updates.

**Cost.** [A first sync](yjs-slow-first-sync.md) of such a document must receive up to 4 MB in 30 s, which is 1.1 Mbit/s in place of 140 kbit/s.
It also needs more memory: by reading, the message of 4 MB is copied several times. In an independent load test, by a model, 30 clients at 400 kB/s
opened a formatted document of 3.9 MB together, on a heap of 256 MiB. Two runs had 8 and 6 socket closes, the first with `handler_failed`, and none without the fix.
All clients synced after reconnecting, in 24 to 27 s in place of 13 to 15 s. 40 clients on 512 MiB passed. The fix stays, because erased formatting is worse.

An encoder that copies less was tried for that, and dropped: the same load then had 34 and 38 closes, the first with `slow_reader`.
The 30 messages still take 117 MB while they are sent. By reading, the object would have to admit newcomers in turns, keep the waiting ones
from their timeout of 30 s, and drop stalled ones. That was not tried. `yjs-small-heap.test.ts` is expected to fail with a marker, and passes without one.

**Not fixed above that.** `y-websocket` cleans up after each message, and a message has at most 4 MiB, so a large document needs boundaries.

- [Withholding markers](yjs-local-copy-erased-formatting.md), and sending deletions ahead of later structs, were tried and erased more.
- The object cannot drop the cleanup: it looks like any deletion, and the client repeats all its deletions at each connect.
- By reading, replacing a marker that a loading client deletes would also undo a user's own removal, and other clients' concurrent removals would miss the replacement.
- Choosing safe boundaries needs the order of the items, which is Yjs's whole algorithm, and a safe one need not exist.

**Test.** `yjs.test.ts`, "keeps a format marker that was redundant in an earlier version", is expected to fail with 4,000,000 bytes of padding,
and passes with up to 3,900,000.

This describes the Java example, which [one on the real library](../decisions/yjs-on-the-library.md) has replaced.

**Later.** No test of this entry is an expected failure any more.
