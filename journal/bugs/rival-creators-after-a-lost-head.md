# Two creators both owned an object whose head and witness were lost

- **Found by** an independent test, and a known issue.
- **Symptom.** A node denied an object to a creator and then created it itself. The bucket lost both keys, and the first creator's claim succeeded too.
- **Cause.** Only the head excluded two creators whose searches overlapped.
- **Fix.** An activation records each process to which it denies the object, and asks those again until none is left before it claims. While it asks, it answers as the owner to lower process ids.
  The question now names its process; 0.3.0 ignores that. A search also ends as soon as a peer answers as the owner. `tools/model/creators.pml` has the rule.

| 12 simulated nodes open sockets to each of 20 new objects | Until all are attached | With frames delayed by 40 ms | PUTs of heads in the two cases |
|---|---|---|---|
| Before | 0.18 to 0.32 s | 1.1 to 1.5 s | 109; 202 |
| Asking again after a random backoff | 0.16 to 0.30 s | 4.4 to 17 s | 23; 446 |
| Asking again, ordered by process id | 0.16 to 0.26 s | 1.5 to 2.2 s | 25; 67 |

- **Second fix.** An independent test moved the object before the keys were lost, so the rival denied it truthfully. The other members are now asked too, after the rivals have answered;
  in the model, the opposite order fails. The 12 nodes then took 0.13 to 0.26 s, and 1.5 to 2.2 s.
  A check for a rival that was killed was built and removed: the search of revoked logs follows the listing, and already refuses that name.
- **What remains.** The answers of one round are not simultaneous. An object that is claimed, moved and loses both keys between two of them, or that moves twice during the repeated questions, is missed.
  The model's `MOVES_DURING_SEARCH` shows the first. A second round for every creation would only require one move more.
- **Cost.** Two round trips or more for an object that several nodes create at once.
- **Tests.** `LostHeadTest.createsNoSecondOwnerBesideOneThatHasClaimedSinceItsAnswer`, `createsNoSecondOwnerAfterTheFirstCreatorHasMovedTheObject` and `LookupCostTest.createsAnObjectOnceForSocketsOnAllNodes`.
