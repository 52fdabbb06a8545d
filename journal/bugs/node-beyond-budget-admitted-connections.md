# A node beyond its budget admitted connections, and kept evicted log entries

**Found** by `bin/memory-stress 3600 22`. After nine minutes a node with a heap of 512 MiB ended with `OutOfMemoryError`. It followed a node with
four times its heap, and had 1,650 TLS connections. The dump had 456 MiB reachable, and 397 MiB reserved of a budget of 355 MiB.

**Causes.**

- Connections got their 25% (here 80 MiB) however much the other purposes held. Logs and output cannot be refused either, and the heap beyond
  the budget cannot hold all three.
- The follower had just evicted a copy's uploaded entries and released their reservation. `CopyIndexer` held 56 MiB of log entries until the next
  tick, because it ran before the eviction.

**Fix.** While the whole budget is used, connections get half of their share. The indexer runs after the eviction.

**Cost.** A node that is beyond its budget refuses new connections with `overloaded` sooner. A node with unused memory admits as many as before.

**Tests.** `ConnectionAdmissionTest`, and `LogMemoryScenarioTest.evictedEntriesLeaveTheIndexInTheSameTick`.
