# A node without CPU created its sockets' objects itself

- **Found by** `PartialFailureScenarioTest`, where 25 of 150 seeds with a node a hundred times slower had a wait of over 5 s.
- **Cause.** In all four traced seeds, the slow write was the first of a new object, on a socket at that node, which had not withdrawn yet. The node read the head, listed the history, lost the claim and read the head again.
  Each of those bucket requests cost it a whole pause of 0.4 to 2 s.
- **Fix.** A node whose last three ticks were each 300 ms apart, while most peers are not congested, counts as saturated. It forwards the socket, and peers place nothing on it. 2 of 150 seeds remain, at 5.0 and 5.4 s.
- **Long slices.** A review found that one timely tick reset the count, so a node that ran for over 100 ms at a time was never detected. Now only 300 ms without a pause reset it.
  With slices of 150 ms in every 750 ms, 12 simulated creations took 0.4 s instead of 1 s. A real node with such slices created none of 12 objects instead of all.
  Pauses below 300 ms still do not count; with those among them, the creations took up to 2.9 s.
- **Not taken.** An earlier withdrawal would end those too, but saturated nodes in a restart also stall for seconds, and each withdrawal is a failover.
- **Cost.** Objects that are created meanwhile start away from their sockets.
- **Test.** `PartialFailureScenarioTest.starvedNodeCreatesObjectsOnlyIfAllAreStarved`.
