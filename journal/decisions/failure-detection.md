# Noticing a dead node, and only a dead one

## A kill looked like a silent failure

**Problem.** The last thread of a killed process unmaps the heap before it closes the descriptors. With
8 GiB of ZGC heap, peers and clients saw silence for 0.9 s, which was most of the stall.

**Options.**

- A shorter timeout buys speed with false revocations, and does nothing for the dead node's clients.
- A thread with a private descriptor table releases its sockets early, unless it exits last. It would need
  a port of its own for a refusal, and the client sockets would still be late. Not built.
- G1 with huge pages unmaps 8 GiB in 104 ms, but ties the stall to the choice of collector.
- Another process that shares the address space makes the dying one not its last user, so every socket
  closes at once.

**Choice.** The last: `clone(CLONE_VM)` with `fgetc_unlocked` on a pipe as the child's function. It is a
libc function of one argument that blocks until the parent's descriptors are closed, so no native code is
shipped. A robust mutex would wake the child too early, and `vfork` leaves a thread in state D.

| From `kill -9` to the end of a socket, 4 GiB touched, alternately | Runs |
|---|---|
| Without the holder | 269, 477, 336 ms |
| With it | 1, 1, 1 ms |

With 8 GiB at 150,000 writes/s, the first follower is refused after 6 to 22 ms.

**What failed.** The first version crashed the JVM without a message. It logged from an asynchronous stage,
so the thread with the empty descriptor table started a pool thread, which inherited that table. The
caller now waits and logs.

## False revocations

Two revocations of live nodes on 60 machines, whose network tunnels stall under load, left no trace of their
cause. A review found three ways to one. None is proven to be what happened there.

| Cause | Change |
|---|---|
| The observer's heartbeat thread is starved while its loop runs, and the silence counts. | Silence is also counted in that thread's ticks. |
| Three losses in a row stall one TCP connection for 1.4 s, while the peer's other frames arrive. | Frames slow the silence down, to a third at most. They cannot end it, as they do not show that the peer is reachable. |
| After a stall of the whole network, connections resume at different times. The followers reach each other first, and confirm each other's silence. | If the first answer took over 150 ms, the revocation waits twice that time, and 2 s at most. `ReplicationScenarioTest` has the case. |

## A timeout from measurements

A fixed second left 0.5 s for the whole recovery of a silent failure, and was too short for a starved machine.

**First version:** three times the longest recent gap between a peer's replies, from 0.75 to 2 s. The lower bound
outlasts two TCP retransmissions. It failed: three nodes on eight cores, overloaded by 100,000 writes/s, had a false
revocation after 55 s. Why that node stalled is not known.

Round trips in a similar run (three nodes and their load on four shared cores, 75 s) showed why gaps give no warning: the
longest was 159 ms. But the mean was 4 to 11 ms in every 5 s of load.

**Second version:** the timeout is also at least 500 times the mean delay beyond the shortest round trip, up to 3 s. A
sample counts as 50 ms at most, so one retransmission changes nothing. A stall that comes with no delay before it still
cannot be told from a failure.

## An isolated node's clients

An isolated node waited for two things that it did not need. It walked the ring of members, and each step waited 3 s for
a first heartbeat; now two lost successors and a fence suffice, unless another answers within 0.3 s. And without the
bucket, it waited for its next renewal to be 2 s late; now it reads the bucket as soon as it has no peer.

Withholding Pongs would make clients try a second node about 0.2 s sooner, which is still before the recovery ends. Not built.

## The holder with a heap that follows the load

From `kill -9` to the end of a socket, in ms, alternately, on a busy machine:

| Heap | Without the holder | With it |
|---|---|---|
| Idle | 67, 74, 94 | 3, 5, 5 |
| 3 GiB touched, as under load | 346, 362, 412 | 5, 7, 7 |

That is a large part of a failover, so the holder stays. `--heap-holder=false` turns it off.
