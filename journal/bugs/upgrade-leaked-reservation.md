# Sockets that closed during their upgrade leaked memory

- **Found by** an independent stress test, by a model.
- **Symptom.** After 1,000 clients had sent 100 kB without waiting for the 101 response and closed, an idle node refused an upload of 10 kB.
- **Cause.** An upgrade moves the connection to another thread. Netty skips `channelInactive` for a channel that closes while it is being deregistered, and only that event released the input.
- **Fix.** `handlerRemoved` releases the input too.
- **Cost.** None.
- **Tests.** `WebSocketTest.releasesTheInputOfSocketsThatCloseDuringTheUpgrade`.
