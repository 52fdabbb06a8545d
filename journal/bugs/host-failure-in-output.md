# An exception while output was released halted the node

- **Found by** an independent test of the object API, by a model. Its input no longer throws, so the tests inject the exception.
- **Cause.** `OutputGate` caught nothing, because a half-written message on a link could give other objects wrong answers.
- **Fix.** A link removes an event or an outcome that it cannot encode, and sends `internal_error` in its place. The gate closes the object's sockets with that retryable error, so none misses a frame unnoticed. It then releases the object, whose next activation starts from the committed state.
- **Cost.** The object's clients connect again. As after a crash, their earlier connections get no `onClose`.
- **Limits.** The node still halts for a violated invariant, an error of the JVM, a failure to append a record, and an effect that fails after it has begun to stop its object. It also halts for an exception outside the gate, as in a later piece of a state transfer.
- **Test.** `HostFailureTest`. No test covers an outcome that cannot be encoded.
