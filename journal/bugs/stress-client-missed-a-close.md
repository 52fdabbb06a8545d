# The stress test's client missed the end of a connection

A fault of the test, not of a node.

- **Found by** a copy of `MemoryStressTest` with a kill in every round.
- **Symptom.** A subscription had `no_answer` for 3 minutes, after 45 MB of its state. Its node had been killed, and no node had a connection.
- **Cause.** The JDK's WebSocket runs its listener on the thread that calls `request`. If another thread reads the end of the connection meanwhile, it calls neither
  `onClose` nor `onError`. With JDK 25, a server that closed during an `onBinary` of 400 ms showed that; without the delay, `onClose` came. The test calls `request` late, to read slowly.
- **Fix.** `StoreSocket` uses a blocking socket. The timeout and the accepted answers are the same. The Java client library does not use the JDK's WebSocket.
