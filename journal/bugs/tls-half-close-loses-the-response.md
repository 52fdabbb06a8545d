# Over TLS, a half-closed request is applied and never answered

- **Found by** an independent test whose TLS 1.3 client sent a request and close_notify, and read on. Without TLS it gets its answer.
- **Cause.** Netty's BoringSSL engine closes its output when it reads a close_notify, as TLS 1.2 requires.
- **Open.** No fix was tried.
- **Test.** `ChunkReceiverTest.answersAClientThatHasClosedItsOutputWithTls13` is expected to fail.
