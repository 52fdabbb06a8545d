# A task that ignored its interrupt was never retried

**Found** by an independent test of the object API, by a model. A task was blocked in a socket read, and had no second attempt and no result after 6 minutes.

**Cause.** The timeout only interrupted the thread, which a socket read ignores.

**Fix.** 30 s after the interrupt the attempt counts as failed, and a late result is ignored. Its thread cannot be ended, so it keeps its memory and its slot among the node's tasks. An object abandons at most 16 attempts at a time, so that it cannot take all slots; further ones wait as before.

**Cost.** A task that ignores the interrupt and returns after 5.5 minutes no longer succeeds.

**Test.** `BlockedTaskTest`.
