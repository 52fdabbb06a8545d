# A standby's token reached a later socket of its client

**Found by** an independent test of the clients, by a model.

**Symptom.** Behind nginx or HAProxy, a Refresh just after a Move frame opened a [standby](token-expires-during-upload.md), which
reached the Move's destination after the Activate. The moved socket ignored its later Refreshes and closed with `token_expired`. A Refresh
that narrows access is ignored too. The test needed no upload, because a [late Pong](refresh-behind-small-writes.md) opened the standby too.

**Cause.** A standby named only its client. The node applied its token to whichever socket of that client was active, and skipped that
socket's Refreshes until the token arrived there. A later socket never carries it.

**Fix.** A Hello has an optional `socketId`, and a standby's Refresh applies only to the socket with the same id. The Java library counts its
sockets. The TypeScript one takes the time, because a later page may continue a stored client id. For the same reason, the
[numbers of Refreshes](late-standby-restores-older-token.md) alone would not do: each page starts them at 1.

**Cost.** Up to 8 bytes in a Hello, which earlier nodes ignore.

**Tests.** `AccessTest.checksARefreshAfterTheStandbyTokenOfAnEarlierSocket`, `StandbyRefreshTest` and `RefreshRepetitionTest`.
