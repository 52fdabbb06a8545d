# A handler's virtual threads stopped bucket requests

**Found.** An independent test of store and machine faults, by a model. While one handler computed on virtual threads,
no object was activated, and the admin port did not answer.

**Cause.** Bucket requests, the admin port and name lookups ran on virtual threads, which are not preempted.

**Fix.** The node uses only platform threads. A dispatcher starts those of the large bucket pool, so that no loop waits
for that.

**Cost.** One platform thread for each concurrent bucket request, which ends after an idle minute. The effect on memory
and on failover time was not measured.

**Test.** `VirtualThreadTest`.
