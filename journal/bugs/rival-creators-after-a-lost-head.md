# Two creators both owned an object whose head and witness were lost

- **Found by** an independent test, and a known issue.
- **Symptom.** A node denied an object to a creator and then created it itself. The bucket lost both keys, and the first creator's claim succeeded too.
- **Cause.** Only the head excluded two creators whose searches overlapped.
- **Fix.** An activation records each process to which it denies the object, and asks those again until none is left before it claims. While it asks, it answers as the owner to lower process ids.
  The question now names its process; 0.3.0 ignores that. A search also ends as soon as a peer answers as the owner. `tools/model/creators.pml` has the rule and three mutations.

| 12 simulated nodes open sockets to each of 20 new objects | Until all are attached | With frames delayed by 40 ms | PUTs of heads in the two cases |
|---|---|---|---|
| Before | 0.18 to 0.32 s | 1.1 to 1.5 s | 109; 202 |
| Asking again after a random backoff | 0.16 to 0.30 s | 4.4 to 17 s | 23; 446 |
| Asking again, ordered by process id | 0.16 to 0.26 s | 1.5 to 2.2 s | 25; 67 |

- **Cost.** A round trip or more for an object that several nodes create at once.
- **Tests.** `LostHeadTest.createsNoSecondOwnerBesideOneThatHasClaimedSinceItsAnswer` and `LookupCostTest.createsAnObjectOnceForSocketsOnAllNodes`.
