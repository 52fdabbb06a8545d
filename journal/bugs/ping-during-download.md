# A Ping during a download got no Pong

**Found** by an independent test of the client port, by a model. 

**Cause.** The gateway dropped Pings while 256 KiB of output waited, to bound its queue.

**Fix.** It keeps the latest one, and answers it after the current message.

**Cost.** None.

**Test.** `PendingOutputTest`.
