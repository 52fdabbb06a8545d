# Dead nodes counted as running

**Found.** An independent test of the operator's tools, by a model. With all nodes killed, `status` showed no problem,
`forget-node` refused, and `enable-format` succeeded.

**Cause.** An ACTIVE lease counted as a running node, but only another running node revokes a lease.

**Fix.** The three commands ask `LivenessProbe`. `status` shows its third answer as `unknown`, and the other two refuse
on it.

**Cost.** They wait for up to one renewal interval for running nodes, and about three for dead ones.

**Test.** `LivenessCommandsTest`.
