# A Ping preceded a large Hello

- **Found by** an independent test of the client libraries, by a model.
- **Symptom.** Once a token and the mirrors' prefixes reached 8 KiB, both libraries closed with `protocol_error` at their next connection. A refresh of a 4,500-byte token during an upload failed too.
- **Cause.** A Ping precedes each large message, and it also preceded the one with the Hello.
- **Fix.** Nothing precedes a socket's first message.
- **Tests.** `ObjectConnectionTest.sendsNoFrameBeforeALargeHello`, and "sends no frame before a large Hello" in `connector.test.ts`.
