# A Java Refresh directly before a large Send opened no standby

**Found by** an independent test of the clients, by a model.

**Symptom.** `refreshToken` 2 s before the expiry, then a Send of 64 kB at 16 kB/s: 21 of 72 sockets closed with `token_expired`.

**Cause.** Both frames shared one message. The Pings before and behind it had the same id if they fell in one millisecond, so the first Pong
ended the upload, and no [standby](refresh-behind-small-writes.md) opened.

**Fix.** The Ping of an upload has a higher id than that of any unfinished one. The TypeScript library ends its message after a Refresh.

**Cost.** None.

**Test.** `StandbyRefreshTest.repeatsARefreshThatSharesItsMessageWithALargeSend`.
