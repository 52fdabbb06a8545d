# give-up-disk accepted a running node

**Found.** An independent test of the operator's tools, by a model. In a write outage, or while the node restarted, the
command succeeded. Its statement stayed, and a later absence of a minute declared a loss.

**Cause.** The command took one lease without a renewal for a stopped node. A node looked for a statement only when an
incarnation started.

**Fix.** `LivenessProbe` decides for all commands, and counts silence only while its own writes succeed. The command
refuses on "unknown", reads the leases before and after it stores the statement, and withdraws it if a node has
appeared. Through the bucket, a node that is paused, cut off alone, or still before its first lease cannot be told from
a stopped one. A running node therefore also withdraws a statement once in each lease duration.

**Cost.** The command waits for three tenths of the lease duration instead of two. Each node makes one more GET in each
lease duration.

**Test.** `LivenessCommandsTest`, `LossScenarioTest.runningNodeWithdrawsAStatementAboutItsDisk`.
