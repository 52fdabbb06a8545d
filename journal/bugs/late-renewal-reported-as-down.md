# A late renewal made a serving node count as down

**Found.** An independent test with combined faults, by a model. Lease keys answered a spurious 409 for 20 s at a time.
Both nodes confirmed every write, but `status --bucket` called them down, and `forget-node` and `give-up-disk` succeeded.

**Cause.** The commands decided after three missed renewals, while the lease was valid. Their write to a key under
`probe/` does not prove that the lease key is writable.

**Fix.** They decide that early only if the lease is no longer active, and otherwise watch it for its whole duration. A first
fix also accepted a refused connection to the peer address. A rejecting firewall or another host's loopback address causes
that for a running node too.

**Cost.** By calculation, the commands take about 50 s instead of 12 s for a node whose lease no other node has revoked,
as after the crash of a whole cluster.

**Tests.** `LivenessCommandsTest.forgetNodeWaitsForALateRenewal` and `statusWatchesTheWholeLeaseIfAFirewallRefusesThePeerPort`.
