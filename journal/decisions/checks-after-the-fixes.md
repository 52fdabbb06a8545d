# The long checks after the fixes

The checks take longer than the last fixes left for them, so some ran on earlier builds. `d06fdfcb` has the last change of the product. Most runs shared a machine with a load average of 60 to 140.

| Check | Build | Result |
|---|---|---|
| `bin/check-promises`, also with `--typescript` | `d06fdfcb` | Passed, with 457,736 and 527,327 writes; each detected its 38 planted defects |
| An independent record check, Java and TypeScript | `d06fdfcb` | Four runs with 78,457 writes had no violation |
| An independent check of formats 1 to 5, and rolling upgrades from 0.3.0 under load | `d06fdfcb` | 18 of 18 runs passed |
| `bin/fault-run all` | `36576a17`, `d06fdfcb` | 54 of 54 on each |
| `bin/simulate seeds` | `d06fdfcb` | 20,300 new seeds passed: 18,000 ordinary ones, 2,000 with scripts and 300 with long outages |
| `bin/test` on 2 cores | `5d50e8e6` | Passed in 68 minutes |
| `bin/test-long` | `5d50e8e6` | Failed in `SaturatedNodesTest`, [as 0.3.0 does](admission-controller.md#three-cold-nodes-on-one-cpu). It is now an expected failure, and the whole was not run again. |
| `bin/memory-stress 3600 4102` | `ea657ae4` | Passed |
| `bin/memory-stress 780 4103` | `d06fdfcb` | [A node exited](../bugs/copies-ended-a-restarted-node.md) after 6 minutes, and [a journal operation failed](../bugs/journal-illegal-seek.md) |
| An outage of 75 minutes at 1,000 writes/s, with a node lost 2 minutes before its end | `ea657ae4`, `36576a17` | Both passed, with 4.6 million writes each. The lost node's boards waited 300 s on shared CPUs, and 155 s. |

The timings against 0.3.0 are in [the cost of the fixes](cost-of-the-fixes.md).
