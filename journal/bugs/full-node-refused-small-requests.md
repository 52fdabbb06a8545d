# A node without memory for connections refused small requests

- **Found by** [a long run](stress-test-ended-node.md) of `MemoryStressTest`. The test then accepted the refusal, which an independent reading by a model found less strict.
- **Symptom.** While stalled clients held the memory for connections, a write of 200 bytes on a new connection got `overloaded`.
- **Cause.** A node keeps 256 connections beyond its limit, and used them only to send the refusal, although their memory was already spent.
- **Fix.** If only memory is short, such a connection serves one request without an upgrade and with a body of up to 2 KiB, and then closes.
- **Cost.** It stays open for that request and its response, so further connections are closed without an answer sooner.
- **Tests.** `SocketLimiterTest`. `MemoryStressTest` again accepts no `overloaded` for a stroke.
