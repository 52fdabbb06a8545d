# The Java client lost a Refresh during a Move or a hedge

**Found by** an independent test of the clients, by a model.

**Symptom.** The socket's node got SIGTERM, and the application called `refreshToken` to narrow its access. With a round trip of
100 ms, 8 of 40 clients still wrote with the earlier token 5 s later.

**Cause.** The standby had sent its Hello with the earlier token, and the Refresh went only to the socket that it then replaced.

**Fix.** `Connector` keeps the last Refresh that follows the Hello of a standby, and repeats it when that standby becomes the primary,
after a Move or a hedge. The TypeScript library [does the same](move-restores-older-claims.md).

**Cost.** One more call of the access rule in that case.

**Behind HAProxy.** An independent test, by a model, once lost a last Refresh there too. Its case was repeated with 90 clients and 45 shutdowns
of a node. With only this fix, 11 sockets kept an older token. With [numbered Refreshes](late-standby-restores-older-token.md) and
[socket ids](standby-token-reaches-another-socket.md), none did. Nine of the 11 also ignored the next Refresh, as in those two bugs.
The other two were not traced; a further Move, whose Hello has the newer token, would explain them.

**Test.** `RefreshRepetitionTest`.
