# The Java client did not verify host names with every TLS context

- **Found by** an independent test of the client libraries, by a model.
- **Symptom.** With a `JdkSslContext`, the client sent its token to a server whose certificate named another host.
- **Cause.** Only contexts from `SslContextBuilder` turn endpoint identification on.
- **Fix.** The client turns it on for each engine.
- **Cost.** A context can no longer turn it off.
- **Test.** `ClientHostNameTest`.
