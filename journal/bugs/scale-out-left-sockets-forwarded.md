# A scale-out left sockets forwarded

- **Found by** [a benchmark of a scale-out](../decisions/moving-sockets.md#measurements), by a model.
- **Symptom.** An object whose first sockets were at its owner, and whose later ones hashed to another node, stayed split.
- **Cause.** Only a filling node or the owner admitted a probe, so the owner's sockets never went to the node that they hash to.
- **Fix.** If an object's sockets are at its owner and one other node, the owner marks the probe's ticket, and that node admits it too. The object follows. An earlier release treats the ticket as an ordinary probe.
- **Cost.** Behind a random balancer, a few more sockets move while a node fills.
- **Open.** An object with sockets on three or more nodes stays split. Admitting every probe at a node that has sockets of the object was tried, and passed the test of two nodes. It was dropped by argument: behind a random balancer a crowded object has sockets everywhere, so each restart would move all of them.
- **Tests.** `SocketMoveTest.movesForwardedSocketsToTheirOwnersInAScaleOutOfNodesWithOneShard`, because [several shards still fail](socket-on-another-shard-stays-forwarded.md); `movesSocketsFromAllNodesToTheirOwnersInAScaleOut` is expected to fail.
