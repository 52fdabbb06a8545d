# `onOpen` and `onClose` did not always pair

- **Found by** a review of the documented limits, by a model.
- **Symptom.** `onClose` was not repeated after a rollback for memory, and does not run for a socket that is lost with its owner. Stored presence can stay wrong.
- **Cause.** The connection was removed in the same step as the call, so the step could not run twice. A next owner knows only the sockets that resume.
- **Fix.** The call is a step of its own, which waits for memory like a message.
- **Cost.** Later work of the object waits with it.
- **No possible fix.** An `onOpen` that has not committed can run twice. If the owner fails while it runs, the survivors cannot tell whether it has started, so the client either never connects or runs it again.
- **Fixed by [`onConnectionLost`](../decisions/lost-connections.md).** A socket that is lost with its owner gets no `onClose`. The survivors cannot tell that run from one without the socket, so the connection has to be kept beyond its node.
- **The attempt.** For a type that overrides `onClose`, a prototype stored each opened connection in a system key, kept a wake-up pending, and closed the connections that had not resumed 10 s after an activation. The test of this bug passed. But `onClose` can read the claims, the query and the attachment, so all three were stored: a secret that `onOpen` had attached reached the journals and the bucket, and by reading so would a `?token=`. That is worse than the bug, so it was not kept. Without those fields, `onClose` would act on an empty attachment and no claims.
- **Not tried.** Copies of the connections in other nodes' memory would store no secret. They need new peer messages, and do not survive a restart of all nodes.
- **Tests.** `MemoryShortageTest.runsOnCloseAgainOnceItsMemoryIsReserved`; `LostConnectionTest`. `ErasureTest.storesNoAttachmentThatOnOpenHasSet` fails with the prototype.
