# A socket on another shard than its object stays forwarded

Open.

- **Found by** `SocketMoveTest`, in 6 of 16 schedules.
- **Symptom.** An object has one socket at its owner and two at another node. After a scale-out, the two are still forwarded.
- **Cause.** The owner's probe may join the other sockets only if `SocketCensus.isSplitInTwo` says so. `SocketMover` asks the census of the socket's shard, and only that of the object's shard has the counts. With one shard, 16 of 16 schedules pass.
- **Test.** `SocketMoveTest.movesForwardedSocketsToTheirOwnersInAScaleOut` is expected to fail; its variant with one shard must pass.
