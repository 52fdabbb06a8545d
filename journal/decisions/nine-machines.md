# The peak on nine machines

## Questions

One machine of 32 cores has no idle CPU at 150,000 writes/s, because the generators and the emulator share it with the
nodes. It therefore cannot answer these:

1. Do 9 nodes of 8 cores in three zones carry 150,000 writes/s, and at what p99, beside the bare relay on the same machines?
2. Do they carry it through the loss of a zone, when each survivor has 25,000 writes/s, and how long is the stall?

The machines' packets pass a user-space tunnel. A run of 3 nodes at the same load a node comes first, to find whether the
tunnel can carry that load at all.

## First run, on 09acfea7

Shared AMD EPYC virtual machines, from which the host took 0 to 43% of the CPU. The idle round trip is 2 ms. Each figure is of one run.

**The tunnel cannot carry the clients' traffic.** Three relays, each with a generator on another machine:

| Writes/s a machine | Tunnel's CPU | Confirm p50, ms | p99 |
|---|---|---|---|
| 2,500 | 0.4 to 0.5 of its one core | 2.3; 2.3; 4.7 | 7.3; 9.1; 20 |
| 16,667 | saturated | 852; 1,445; one did not end in time | 14,205; 17,334 |

So each generator ran on its node's machine, where it takes 1.2 to 1.7 of the 8 cores, and only replication and the bucket used the
tunnel. That keeps nearly all sockets at their owner, and it cannot show a client's reconnection to another machine.

| 3 machines, 16,667 writes/s each | Quiet machine | Second | With 5 to 22% steal |
|---|---|---|---|
| Relay, p50 and p99 in ms | 0.4, 1.1 | 0.6, 10 | 6.8, 72 |
| Tenure, first run | 6.2, 96 | 6.7, 25 | no result |
| Tenure, second run | 8.7, 27 | 9.5, 85 | 62, 360 |

**Nine machines carried 150,000 writes/s, and six carried it after the loss of a zone, far from 20 ms.** At second 70 of 160, the
zone's nodes were stopped with SIGSTOP and their generators killed. Each survivor then started a second generator, with 8,333 writes/s
on half of a lost node's boards. No surviving generator had a violation or a failed write, no live node was revoked, and `losses` listed nothing.
The killed generators' confirmations were not checked.

| Survivor's own boards | Steal in two samples, % | p50, ms | p99 | Slowest |
|---|---|---|---|---|
| 1 | 0, 15 | 16 | 140 | 930 |
| 2 | 10, 1 | 31 | 254 | 1,500 |
| 3 | 20, 11 | 35 | 364 | 1,850 |
| 4 | 11, 0 | 41 | 509 | 2,861 |
| 5 | 14, 22 | 120 | 4,252 | 9,249 |
| 6 | 31, 43 | 159 | 16,720 | 21,987 |

- A node took 2.8 to 3.5 cores at 16,667 writes/s, and 2.6 to 3.4 at 25,000, because its frames lengthen.
- The three leases were revoked 2.6 s after the stop, and their logs closed 0.3 to 0.4 s later. Four survivors replaced their follower only after 4.3 to 4.8 s.
  In the ten seconds after the stop, no survivor's p99 of a second exceeded 450 ms.
- The worst stall came before the fault, on the machine with the most steal. Its node queued writes for 20 s and kept its boards.

**Wrong guess.** A generator that did not end for a minute looked like a lost confirmation. When it recurred, a thread dump showed the generator inside `connect`, during the
read-back. Earlier runs had left their ports to the one local address in TIME_WAIT, which is the likely cause.

## Second run, on 64f9bb41

The same arrangement on other machines, which lost a median of 1.5% of their CPU to the host, and one 10%. Each figure is of one run, merged over all generators.

| 150,000 writes/s | p50, ms | p99 | Slowest | Generators' lag, p99 |
|---|---|---|---|---|
| Nine relays, 20 s | 0.7 | 14 | 252 | 1.8 |
| Nine nodes, 120 s | 9.4 | 62 | 308 | 15 |
| The six survivors' own boards, from 20 s before a zone's pause to 60 s after it | 15 | 425 | 3,486 | 53 |

The relays' traffic never leaves a machine, while each commit crosses the tunnel, whose idle round trip is 3 ms. The leases were revoked 1.1 to 1.8 s after the pause, and no other was.
The survivors' added 50,000 writes/s went to new boards this time, whose creation before the pause already raised p99 to 0.2 to 1.1 s. One survivor had a p99 of 1.1 s, and the others 71 to 237 ms.
No generator had a violation or a failed write. The paused zone's boards were not reopened, so this run does not time their failover; [sixty machines](sixty-machines.md) do.
