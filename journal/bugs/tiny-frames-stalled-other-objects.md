# One client's tiny frames stalled other objects

- **Found by** [a load test of the memory budget](../decisions/memory-by-construction.md#loads-invented-from-the-user-docs), by a model.
- **Symptom.** While one client sent messages of 4 MB of tiny frames, writes to other boards waited for seconds.
- **Cause.** Three kinds of frame escaped the bound on a socket's work in one iteration. A Refresh ran the access rule and did not count. Each WebSocket Ping cost a system call. A link's window counts bytes, so it carried hundreds of thousands of Ephemerals to the owner at once.
- **Fix.** A Refresh counts as a message. After 512 Pongs, only the latest Ping is answered until the shard has run its other work. A gateway forwards 1,024 Ephemerals of a socket for each acknowledgement of the link.
- **Cost.** A burst of Pings gets fewer Pongs, and further Ephemerals are dropped.
- **Tests.** `WebSocketTest.yieldsTheShardInsideAMessageOfManyRefreshFrames` and `answersOnlySomePingsOfABurstAndTheLastOne`; `SessionMemoryTest.boundsTheEphemeralsThatOneSocketQueuesForItsOwner`.

The slowest write to 16 other boards, in runs of 6 s of `tenure dev` on four cores of a machine with a load average of 35 to 100.
Without the load it took up to 109 ms.

| One client's load | Before, ms | After, ms |
|---|---|---|
| Refresh frames, one node | 2,232 | 150 to 395 |
| WebSocket Pings | 472 to 578 | 25 to 123 |
| Forwarded Ephemerals | 598 to 1,199 | 54 to 293 |
| `tenure.v1` Pings, or local Ephemerals | 149 to 354 | unchanged code |
| Queries, Sends, empty fragments, tiny messages, chunks of one byte | up to 111 | unchanged code |
| 4 or 250 Queries in flight with answers of 8 MB | up to 85 | unchanged code |

A message is still validated in one step, because one with an invalid frame is dropped whole.
