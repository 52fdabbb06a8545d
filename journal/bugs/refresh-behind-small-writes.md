# A Refresh waited behind a backlog of small writes

**Found by** an independent test of the clients, by a model.

**Symptom.** With tokens of 4 s and an uplink of 100 kB/s, the TypeScript client sent 500 writes of 2 kB, 1 ms apart. Its socket closed
once with `token_expired`. It reconnected, and all writes were confirmed. The Java client passed.

**Cause.** The libraries opened [the standby](token-expires-during-upload.md) only behind one message of 8 KiB or more.

**Fix.** Both libraries send a Ping with each Refresh after a Welcome, and open the standby if its Pong is late: in TypeScript after a
quarter of the token's remaining time, at most 1 s, and in Java, which does not know that time, after 250 ms. `bufferedAmount` omits the
buffers of the kernel and of proxies. Counting the bytes since the last Pong would open a standby for every busy client, which pings only every 4 s.

This fix was undone once, because the further standbys exposed two flaws of the node to clients without an upload: a late standby
[restored an older token](late-standby-restores-older-token.md), or [reached a later socket](standby-token-reaches-another-socket.md). Both are fixed.

**Cost.** One Ping for each refresh, and a standby for each refresh on a link whose round trip exceeds that delay. A node that goes silent
just before that Pong can be suspected only after half the liveness timeout, as in any upload.

**Test.** `connector.test.ts`, "repeats a Refresh on a standby behind a backlog of small writes" and the next two;
`StandbyRefreshTest.repeatsARefreshBehindSmallWritesUnlessTheNodeHasReadThem`.
