# Order of stored writes beside a frozen tab

A frozen tab keeps its Web Locks. Resumed queues were therefore left out of the order, and [an older write won](../bugs/resumed-writes-overtaken.md).
Waiting for them keeps the order, but a phone freezes background tabs for days, and the visible tab would send nothing.

| Option | Result, by reading |
|---|---|
| Send a second copy of the queue, and rely on deduplication | The frozen tab still takes the writes for unsent, and repeats them after the object has forgotten their id. |
| Take over when the queue makes no progress | In an outage two connected tabs take it from each other, and a long upload never ends. |
| Steal the Web Lock | The holder learns of it by an event that is not ordered with its transactions. |
| Move the queue to a new lock when its holder's heartbeat stops | Chosen. |

The heartbeat is a Web Lock whose name changes every second, so it costs no write. Libraries without one are waited for, and never taken over.
The first version renewed it only outside the 3 s for which `open` reserves queues, and seed 304 of the order test took over from a running tab.
The move and its record commit together. A write that is stored as unsent is sent only after a save, and each save reads that record first.
If saves fail, the holder sends on for an hour after a gap in its own heartbeat, which deduplication covers, and then stops.

A page whose adopter is not connected stops its heartbeat too, because an independent test blocked a connected tab behind a failing token provider.

Running clients' queues are never taken: they have no order with other tabs, and their author may add to them.

**An unreadable store** cannot both keep the order and keep sending. A client that knows a predecessor waits. One whose `open` failed knows
none, and may be in a browser that never has IndexedDB, so it sends, and the older queues are held.
