# A read that retains nothing kept getting `overloaded` on a full node

- **Found by** `bin/memory-stress 3600 23`, after 32 minutes.
- **Symptom.** For 3 minutes, a GET that computes a checksum of each value of an object of 226 MB failed, at last with "needs 169353799 bytes of memory (handler)".
  That object, exported from the run's bucket to one idle node with 512 MiB, was refused in 4 of 6 reads, twice with the same figure.
- **Cause.** The state filled its share, so the handler ran on the heap's measured room. After a collection, 274 MiB were live, and the next copy and
  replication's share needed 81 MiB, of an allowed 384 MiB. The guard adds twice the largest allocation between two samples, for a collection that doubles.
  Here those steps, of 11 to 22 MiB, were the host's copies of values, which were garbage already.
- **Fix.** When the host asks for room, the margin for a step may reach 85% of the heap after a collection, as it always could without one. The live heap and the
  request must still be below 75%. The checks in the application's code are unchanged. The same object then answered 18 of 20 reads, on busy CPUs.
- **Second fix.** A late sample still took many copies for one step, so a single read could be refused. The handler now ends a step itself after each MiB that the host has copied for it. Subtracting the counted copies from the steps was
  rejected: counts exceed allocations, and the difference would hide a runaway handler's steps.
- **Test.** `HeapGuardTest`.
- **Cost.** A handler on a nearly full heap can force more collections before it is refused.
