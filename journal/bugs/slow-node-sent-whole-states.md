# An overloaded node sent whole states in place of changes

**Found by** a restart of 60 nodes, in which 11,361 resumed subscriptions fell back to the whole state.

**Symptom.** For 25 s the nodes sent up to 30 MB/s each, against 9 in steady state, while their CPUs were the limit.

**Cause.** A read of the missed changes had a timeout of 500 ms, which is meant for a bucket outage. After a restart the changes are in memory, but the shard's loop
was that late: 5,800 turns took over 500 ms in the 10 s with 5,000 of the fallbacks. So overload replaced a small transfer with a large one.

That is not the only cause, and the run cannot separate them. Fallbacks continued when few turns were slow. A socket on a new process is a new subscriber, which gets the state if it has missed
a deletion or an overwrite ([by design](../decisions/catch-up-of-new-subscribers.md)), and a fifth of the benchmark's actions are those. The deduplication table shows that a client has written, but not what it was
subscribed to, so it cannot replace that check.

**Fix.** A read that needs no bucket request has 5 s. It also no longer decodes the operations of the earlier records in its run.

**Cost.** If such a read waits for memory or a disk, the subscriber waits for up to 5 s instead of 0.5.

**Test.** `FeedTest.sendsChangesWhoseLocalReadIsSlow`.
