# Followers without the bucket

**Problem.** A recovery needs a connection in each direction to the node of a disk. A node without the bucket has lost its member key, so peers refuse it.
It also cannot list the members, so it cannot authorize a process that has started since. The first guess was that only the deleted key mattered.

| Option | Result |
|---|---|
| Keep the member key while a lease names the disk | Rejected by reading: it mends one direction. The node still cannot authorize a restarted recoverer. |
| Authorize the processes that a lease notice names | Rejected at first, because a recoverer that starts after the owner's crash is in no notice. Built later, for a follower that must stay. |
| Remove a follower whose key is missing | Built, for a revoked node that does not rejoin in 2 s. A withdrawn node lists before it rejoins, which covers one whose only failing request is LIST. |
| A follower leaves whenever its listing stalls | Rejected by reading: in a common outage all would leave. |
| A follower leaves if it has withdrawn for the bucket and its listing stalls | Built and removed. An independent test let an outage reach the only node of a second zone 5 s early. It left, and nothing could confirm a write during the outage. |
| Remove it only if the other disks can commit | Built. Otherwise it stays: for good with two nodes, and as the second zone until R1 needs none. |
| The recoverer reads `disks/` for a missing disk | Built. That key is never deleted. The authorization lasts a revocation timeout, so it is no lasting credential. |
| A second credential: a secret in the bucket, or a key on each disk | Rejected. Read access to the bucket, or a discarded disk, would then admit a peer. |

**What remains.** Every process that a node knows can end while it lacks the bucket and is still in an ensemble. No rule for commits covers that, and
the node cannot tell the recoverer from an intruder without a second credential. The recoverer does see the expected certificate in the handshake.
It therefore stops its grace period, and the log waits without a loss until the node has the bucket, or an operator gives up the disk.

**Check.** With `RestartsBesideBucketLoss` in every eligible seed, seeds 1 to 1,400 passed. It requires all answers while the bucket is still lost,
except in that last case, where it runs past the grace period and requires that no loss is declared.
