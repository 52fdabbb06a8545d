# A Close during a download got no Close

**Found** by an independent test of the client port, by a model. The client reported 1006.

**Cause.** The gateway closed the connection after the current chunk, while its Close frame waited for the end of the message.

**Fix.** It closes the connection after that frame.

**Cost.** The socket lasts until its queued output is read, or until the timeout for slow readers.

**Test.** `PendingOutputTest`.
