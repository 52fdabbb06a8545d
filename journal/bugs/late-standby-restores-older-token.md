# A late standby restored an older token

**Found by** an independent test of the clients, by a model.

**Symptom.** A Java client refreshed as an editor, and then as a viewer. The [standby](token-expires-during-upload.md) of the first
Refresh arrived after the second. The socket was an editor again, and ignored further Refreshes. The test needed no upload, because a
[late Pong](refresh-behind-small-writes.md) opened the standby too.

**Cause.** The node compared a standby's token only with the socket's last one. It took any other for a newer one, applied it, and waited
for the socket to deliver it.

**Tried and undone.** `SocketAuthorization` kept the hashes of the last 16 tokens that the socket had replaced, and ignored a standby's token
that was among them. An independent test, by a model, found that this hardly helped: during an upload, both Refreshes are still in transit,
so the late token counted as new. It also broke a client that returned to an earlier token during an upload, without any fault: its writes
ran with the previous claims, and its socket closed when the previous token expired.

**Fix.** The node cannot order tokens by their values, so a Refresh has an optional `number`, which both libraries set. A socket
ignores a Refresh whose number is not above the highest that it has had, by either path. It no longer waits for a token.

**Cost.** One varint in a Refresh, which earlier nodes ignore. A Refresh without it applies only to its own socket, as in the last release.
A Refresh that arrives twice is now checked once.

**Tests.** `AccessTest.ignoresAStandbyTokenThatTheSocketHasReplaced` and `ignoresAStandbyTokenThatAnotherStandbyHasReplaced`;
`appliesAStandbyRefreshThatReturnsToAnEarlierToken` for the undone attempt.
