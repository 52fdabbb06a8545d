# A load was repeated for a few kilobytes of overhead

- **Found by** a simulated test that failed with about one seed in twenty.
- **Symptom.** In a bucket outage, a hibernating object of 3 MB did not load, although 10 MB were free.
- **Cause.** The state's heap exceeded its reservation by 6 kB, and that growth was refused on the full node. The repeat asked for 14 MB, more than eviction could free beside the backlog.
- **Fix.** A load may always exceed its reservation by a 128th.
- **Cost.** Loads may hold that much beyond the budget. A larger excess still repeats the load with a larger reservation.
- **Test.** `HibernationInOutageTest.evictsIdleStatesForALoadWhileABacklogHoldsTheMemory`, which then passed with 50 seeds.
