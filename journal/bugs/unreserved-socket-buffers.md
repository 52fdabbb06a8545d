# TLS sessions and socket buffers had no reservation

- **Found by** an independent test of memory limits with loads from the user docs, by a model.
- **Symptom.** Thousands of TLS connections that did not read got a node of 1 GiB killed. Socket buffers reached 695 MiB.
  `memory-by-construction.md` has the first runs.
- **Cause.** A TLS connection was charged like a plain one, each blocked connection kept a chunk of 64 KiB in direct memory, Netty
  reads a half-closed socket to its end despite a pause, and nothing measured the kernel's buffers.
- **Fix.** A TLS connection reserves 40 KiB. Writes shrink to 4 KiB once blocked connections hold half of their share.
  `SocketBufferGuard` measures the kernel's buffers, and resets the connections that have stalled longest. Fixed buffer sizes were
  rejected, because they slow every distant client.
- **Cost.** A node admits fewer TLS connections for its memory, and has one more thread.
- **Test.** `SocketBufferGuardTest`, `SocketLimiterTest` and `MessageQueueTest`.
