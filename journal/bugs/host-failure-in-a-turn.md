# Any exception of host code in a turn halted the node

**Found** by an independent test of the object API, by a model. The gateway resent the request to each next owner, so one bad value ended the cluster.

**Cause.** `ObjectTurn` rethrew every exception on the shard, although a turn changes only its object's state and its records are appended only when it completes.

**Fix.** The turn is abandoned and the state is rebuilt from the history. Its steps then run one in each turn, and the item that throws alone gets `internal_error`. The simulation fails on such an event, so that this hides no bug.

The node still halts for a violated invariant, an error of the JVM, and a failure in the host's own bookkeeping items. An exception while output is released has [its own entry](host-failure-in-output.md).

**Cost.** Up to two rebuilds of the state for each such request.

**Test.** `HostFailureTest`.
