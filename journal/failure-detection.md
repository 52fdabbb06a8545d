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

The timeout stays at 1 s. A stall of one node's network for longer than that cannot be told from its failure.
