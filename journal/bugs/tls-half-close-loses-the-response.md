# Over TLS, a half-closed request was applied and never answered

- **Found by** an independent test whose TLS 1.3 client sent a request and close_notify, and read on. Without TLS it got its answer.
- **Cause.** Netty's BoringSSL engine closes its output when it reads a close_notify, as TLS 1.2 requires.
- **Fix.** `CloseNotifyDelay` gives the engine one record at a time, and holds up to 256 bytes that arrive while a response is pending. The JDK's engine was no option, because `ChunkReceiver` needs BoringSSL.
- **Cost.** An HTTP connection with TLS has one more handler. A close_notify that is padded beyond 256 bytes still loses the response.
- **Test.** `AccessTest.answersTheRequestsThatPrecedeACloseNotify`. It replaces an expected failure that tested the engine alone, which has not changed.
