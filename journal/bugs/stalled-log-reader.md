# A stalled log reader stopped a node's objects

**Found.** An independent test of store and machine faults, by a model. The objects hung, and the node kept its lease.

**Cause.** Each thread wrote its log lines to standard error itself, under one lock.

**Fix.** `QueuedOutput` writes each standard stream on its own thread. Logback's asynchronous appender would lose the
last lines before a halt, and would not cover what an application prints, so a caller still waits for its line, for at
most 200 ms and a fiftieth of the time.

**Cost.** Output beyond a queue of 1 MiB is dropped, and a warning counts it.

**Test.** `QueuedOutputTest`.
