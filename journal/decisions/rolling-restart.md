# Rolling restarts

**Problem.** A node took about 27 s of a rolling restart, so 60 nodes would take 27 minutes.

**Where the time goes.** In the simulation, with S3's latency, a drain takes 2 to 3 s. Filling takes 11 s: the sweep
of the sockets, and five quiet seconds. A real node adds the start of its JVM. None of this grows with the number of nodes that restart together.

| Option | Result |
|---|---|
| Shorten the sweep and the quiet time | Not built. Even 10 s a node is 10 minutes for 60, and a faster sweep puts more moves into each second. |
| Restart a zone at a time (chosen) | Three batches, whatever the size of the fleet. |
| A restart order that the nodes agree on through the bucket | Not built. A node cannot delay its SIGTERM beyond the service manager's timeout. |
| Leave each object where the drain has put it, so that it moves once | Not built. Clients hash the name, so new sockets would be forwarded, and the last zone would stay empty. |

`tenure restart` takes the command for one node from the operator, so it needs no knowledge of systemd or Kubernetes.
It recognises a restart by a new lease, since a command can succeed and restart nothing.

**Wrong guess.** I expected nodes that drain together to offer objects to each other. They do not, because a leaving node
reports that to all peers at once. Nodes whose signals are seconds apart can still move an object once more; that was not measured.

**What did fail** was the clients. They tried three other URLs, and with a third of the fleet leaving all three can be
leaving. With 60 simulated nodes, 16 of 805 sockets of the first zone were disrupted, and its drain took 13.1 s.
They now try all URLs, as the protocol already said.

| Run | Result |
|---|---|
| Simulation, 60 nodes, 1,800 objects, an immediate start | 41 s for three zones; no disruption; no object reached a leaving node. 2 sockets were still forwarded then, and none 5 s later. |
| 6 processes on a loaded machine, 300 boards, 600 writes/s | 82 s; no failed write and no disconnect. Its latencies say nothing, so the stall of a move was not timed. |

**Older code.** Application versions have no order. A load report therefore carries the version and the start time of its
process, and the later start counts as the newer code, which also makes a rollback the newer. An old node that restarts after a crash
counts as newer too. A drain ignores the order: preferring new nodes would put a canary's whole load on the other canaries, away from the sockets.
A bundle that is deployed without a restart does not change the report.

**A restore after a rollback.** A head keeps the highest schema version of any write, so no node could open the object to restore it.

| Option | Result |
|---|---|
| Activate it for the command alone | Not built. Waiting requests, alarms and the outbox would each need a guard, and any of their records would label the new data with the old version. |
| Restore in the command, on the bucket | Not built. Only a node knows the type's kept keys and `onRestore`, and `restore` has no bucket options. |
| The receiving node writes the head without a claim, as a forced deletion does | Chosen: `SchemaRollback`. It holds one state at a time, so it rewrites all keys. |

**Not done.** A call between objects does not continue the caller's trace.
