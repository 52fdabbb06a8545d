# A node with a slow route to the bucket kept its clients for a whole activation

- **Found by** an independent test that added 0.5, 1 and 2 s each way to the bucket link of one of three nodes.
- **Symptom.** The first write to an object that was not running took 4, 8 and 16 s, and its client never tried another node. 0.3.0 withdrew that node.
- **Cause.** A socket that has waited 1 s for a lookup gets a Window with an interval, which stops hedges. The lookup counted as healthy unless the bucket failed.
- **Fix.** It also needs prompt answers: the node announces no interval once a small request is 500 ms old and no request has ended within 500 ms since it started (`SlowRouteDetector`).
  The writes took 4.1 to 4.5, 3.6 to 4.2 and at most 3.7 s in two runs. Each change of the interval restarts the client's 2.5 s, so a short stall causes no hedge.
- **Rejected,** without a build. A time limit on the interval: it would have to exceed the 20 s of a restart under load. The limiter's base latency: it is the minimum of up to a minute.
- **Cost.** If the whole bucket answers nothing within 500 ms, clients hedge as on 0.3.0. Not measured on 60 machines.
- **Tests.** `SessionRoutingTest.announcesNoIntervalWhileTheRouteToTheBucketIsSlow`, and `RequestLimiterTest.doesNotTakeABusyStoreForASlowRoute` for the opposite case.
