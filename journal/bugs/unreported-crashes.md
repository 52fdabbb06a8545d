# A crashed node was not shown as down

**Found.** An independent test of the operator's tools, by a model. It happened with long host names, and after
`forget-node` during a pause. A node that had just resumed was also missing from the report for seconds.

**Cause.** All long host names became `node`, and a starting node unregisters others with its name. A node registered
only once. The report asked only the members that the answering node had listed.

**Fix.** A long host name is shortened and gets a hash. A running node checks its registration every 10 s and when the
members change. The report also asks the owners of the active leases that it has just read.

**Cost.** One GET for each node in 10 s. Nodes on such hosts change their default name.

**Test.** `DefaultNameTest`, `NodeRegistryTest.registersAgainAfterItWasForgotten`. The resumed node has no test.
