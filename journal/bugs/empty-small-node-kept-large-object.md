# An empty node refused an object that only a larger node could load

- **Found by** `bin/memory-stress 3600 23`, after 22 minutes.
- **Symptom.** An object of 247 MB kept getting `overloaded` for its load from a node with 512 MiB, although another node had 2 GiB. A restart of that
  cluster from its data showed the same refusal through each of the three nodes.
- **Cause.** `Ownership.hasBudgetFor` caps its estimate at the node's largest state, so an empty node claims an object of any size. `Locator` passed
  a request on only if the load had outgrown its reservation. A snapshot that exceeds the node is refused before the load starts.
- **Fix.** A load that requests more than the empty node grants also passes its request on.
- **Test.** `MemoryShortageTest.loadsALargeSnapshotOnTheOnlyNodeThatItFits`.
- **Cost.** A request for an object that fits on no node claims and releases it on each empty node of its up to six visits, instead of once.
