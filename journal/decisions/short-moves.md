# A move with one bucket write

## Problem

A moved board may stall 250 ms at p99, and never 1 s, with PUTs at 40 ms (p50) and 250 ms (p99). A rolling restart
on three nodes had given 351 ms at p99.

## Trace and floor

The target already received the state while the board ran. The stall then was:

| Step | Bucket requests |
|---|---|
| The running turn ends, and its records commit | none |
| The release: the last records go into the head, and the owner is cleared | 1 PUT |
| The notice reaches the target, which claims | 1 PUT |
| Beside the claim, the target rolls its copy forward | 1 GET for a busy board: the checkpoint that follows the copy had moved the records in between to a chunk |
| The sockets attach, and their held writes commit | none |

Floors for log-normal PUTs, from 400,000 draws. A hedge is the second request that the writer sends after 120 ms.

| Sequential PUTs | p50, ms | p99 | p99.99 |
|---|---|---|---|
| Two | 91 | 369 | 947 |
| Two, hedged | 91 | **271** | 425 |
| One | 40 | 251 | 743 |
| One, hedged | 40 | **176** | 313 |

No preparation meets the target with two PUTs, so the protocol had to change.

## Decision

The release names the target in a new epoch (R19). Before the board stops, the target rolls its copy forward to the
owner's last checkpoint, so the head of the transfer holds everything that it still lacks. No stored format changes: to
any other reader the head is an ordinary claim, and to a target that knows nothing of it, a late one.

The danger is an epoch that starts twice: the target claims the head again, runs the board and releases it, and the notice
arrives after that. The target therefore needs an offer that it has accepted, which any claim ends. In `heads.pml` the rule
passes with 3 writes and 3 epochs (20.5 million states) and with 2 writes and 4 epochs (26.9 million). Each of its three
conditions, when removed, loses a write or repeats a position.

While writing the code I found a second danger. The claim used to check the schema version. A write of newer code between
the offer and the stop would now have handed a board to older code, so such an owner only releases.

The price: if the target dies during that one PUT, the board waits for the recovery of the target's log, and counts a takeover.

## Results

The drain of one of three nodes in the simulation, which has no CPU time. The bucket's latency was patched to the
log-normal one above. Each number is the slowest write of a board, from one seed.

| Boards | | p50, ms | p99 | Maximum | The drain, s |
|---|---|---|---|---|---|
| 700, each with a write every 6 ms | Two PUTs | 90 | 278 | 454 | 4.6 |
| | One PUT | 40 | 202 | 270 | 5.2 |
| 100 of 3 MiB, each written at 1 MB/s | Two PUTs | 104 | 318 | 318 | 2.7 |
| | One PUT | 44 | 186 | 186 | 2.9 |

Both designs are at their floors, within the error of a p99 from 700 values. The preparation gains the difference between
the large and the small boards: 14 ms at the median before, and 4 ms after. `MoveStallTest` keeps these scenarios with the
simulation's own latencies.

A wrong guess: large boards first stalled 196 ms after the change, all at the same moment. I suspected the ensemble change.
It was the simulation's journal files of 256 KiB: when the drained node's log was dropped, the survivors recycled dozens
of them ahead of their appends. With files of the real size the stall is gone.

## A restart in place

| Restart of one node | Stalls of a board | Each, p50 / p99 ms | Needs |
|---|---|---|---|
| Drain, start, and move back | 2 | 40 / 202 | nothing |
| The new process starts beside the old one, and receives its boards | 1 | the same move | a second data directory, a second heap, and sharing the ports |
| Stop without a drain, and start | 1, and one more if boards move back | 186-414 / 362-572 in four runs of the failover | nothing |

The second row is derived, not built: R7 lets no two processes share a directory, so the new process is a new node, and its
boards reach it by the same move. It saves one stall of 40 ms, and the forwarding until the boards are back. It costs twice
the memory on every machine during a deploy, and its sockets must still reconnect. An operator with spare machines gets the
same effect by adding the new nodes first. The third row stalls every board of the node at once, for longer than two moves do.
Keeping the boards for a process that is starting would add its start, over a second, to that.

## Not built

A move with no PUT in the stall would record the transfer in the owner's log, and write the head later. Recovery would then
have to follow a board through several logs.

## A bucket outage during the move

A board that has stopped for its transfer waits until that CAS is resolved, and so for a whole outage. Both nodes are alive then, so I looked for a
way in which they could agree to serve it.

While the CAS is unresolved, the head is either the old one (source, epoch e) or the new one (target, a higher epoch), and either can become final: the
request may be lost, or land much later. Both processes may then die, which is within the fault budget, so a takeover knows only the head and the logs.
It reads the named owner's records of the named epoch, and nothing else. A write that is confirmed in this state must thus be a record of the source
in epoch e, and also one of the target in the higher epoch. It would have two positions, and a client that holds one of them would be told that it has
diverged. With the stored format as it is, and an epoch for each owner (R12), no write can be confirmed.

| Option | Result |
|---|---|
| The target starts on the source's word | It repeats a position. |
| The source resumes once the target has dropped its offer | It loses a confirmed write: the CAS lands, and the target's empty log is taken over. |
| The transfer keeps the epoch, and each write goes to both logs until it is resolved | Not built. It needs no new format, but an epoch would have two owners, and the output gate a second commit path for one rare window. |
| The source logs the transfer, and a takeover follows it to the target's log | Not built. It would also take the PUT out of every stall. It is a new record, which takeovers, log drains, backups, `verify` and salvage must all follow, and the target's log could not be drained before the source's. |
| Stop only just after the bucket has answered | Chosen. |

The owner already wrote the head before it stopped, but the target's preparation came in between: up to 500 ms, or 10 s in the last round. If that takes over
20 ms, the owner now reads from the bucket first, while the board runs. What remains is one request's latency, which no probe can remove: about 60 ms, or
four boards at the 67 moves a second of a fill. A read does not notice an outage of writes alone. `TransferScenarioTest` stalls without the change.

### A prototype in which the source resumes

The argument above holds only for the present head. A prototype added the source and its epoch to the head of a transfer, from format 4:

- The source resumes its epoch if the CAS is unresolved after 1 s and its records are committed. The CAS then counts as its checkpoint.
- The target starts only on the source's notice, and rewrites the head at once, which costs a PUT.
- Any other claim needs the denial of the source's incarnation, or takes the tail of its closed log. So does a forced deletion.
- Drains, backups, `verify`, `collect` and `restore-backup` consider both logs.

The stalled write of `TransferScenarioTest` was then confirmed, and 120 simulated runs with a fault after a resumption lost nothing.
5,000 seeds passed too, of which only 6 resumed an object. It was not merged: its extension of `heads.pml` violates P1, and it is not known
whether the rule or the model is wrong. The prototype never ran on real processes. It also gives up three
invariants on which other code relies: a head's epoch never falls, an epoch has one actor (`ConnectionFences`), and a takeover needs one log.
A fix thus appears possible, but a mistake in it loses writes, whereas the bug only delays them.

### A second attempt, and what a complete fix needs

On real processes, 4 of 150 boards still stop when the outage starts at a transfer's head write. Their requests are refused within about 2 s, with a known outcome.
A Spin model of one transfer, in which the CAS may land at any time and either node may end, compared the options again. It asserts that a takeover finds every confirmed write.
It has no witness, no drain and no second move, so a pass proves little.

| Rule | Confirmed writes | A stall while both nodes run |
|---|---|---|
| The present one | kept (680 states) | yes |
| The source resumes | lost | |
| The target starts on the source's word | lost | |
| The source resumes, and a takeover adds its log until the target has confirmed the head | kept (1,508 states) | yes |

A silent target is therefore not what makes it hard. Any rule that confirms a write while the CAS is unresolved loses it, unless a takeover reads a second log, and no reader
of format 5 does. The last row is the prototype above. It only moves the window: the target's confirmation is another write with an unknown outcome, after which neither node may run the object.
The present protocol has that second window too, in the witness's CAS, so the remaining risk is two requests long, not one.

A complete fix needs all of these:

1. A stored format in which the head names both logs before the object stops, as a lease names its heirs (R22), and every reader of tails follows both.
2. A start of the target without its witness. That would give two owners again if the bucket [loses the head](witness-before-start.md), unless the stop record makes a takeover ask every member.
3. A restore that is logged within its epoch, and an actor that restarts in that epoch. Today a restore is a release and a claim.

None was built, because each can lose writes and the bug only delays them. Two smaller changes were rejected because they leave the window as it is. A write in place of the last read
would notice an outage of writes that began in the target's preparation, for one more PUT in each move. A stop only between turns would help an object with a long handler, which might then never move.

## Three records for each write after a failover

In a test with three kills and a pause within minutes, each HTTP write advanced the sequence by 3. The cause is the
[probation](object-turns.md): a marker precedes each batch, and another follows it. `FalseQuarantineTest` shows 1 record for a
write after the first takeover, 3 for 3 s after the second, and 3 for a minute after the third. In the simulation a sequential
write takes 5.1 to 5.8 ms on probation, and 3.6 to 4.3 ms otherwise: one more commit, against a failover of 200 ms or more. The
first marker must be durable before the handler runs, or a crash leaves no trace, so it stays.
Its test of an outage that starts after the board has stopped is an expected failure.
