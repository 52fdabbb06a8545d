# Recovery: round trips and fences

## Problem

A crash may stall a board for 1.5 s at most, with PUTs at p50 40 ms and p99 250 ms. The plain sequence is:
read the lease, revoke, seal, probe every slot from the floor (up to 600), write the final segment, close,
read the head, upload the tail, claim.

## Decisions

- **The owner sends each lease version to its followers.** They revoke without a read, and never poll.
- **Probing starts at the last slot that the owner reported,** which every append carries. Slots at or
  above the frozen floor are not deleted before the drain, so this is as safe as starting at the floor. The
  final segment is created without reading the slot first; a scan of the slots runs beside it (see [failover](failover.md)).
- **The winner of the revocation recovers first,** not the follower with the longest copy. The two
  followers differ by microseconds of log, and finding the longer one costs as much as fetching the rest.
- **The closer announces the closed lease** to all members, so waiting gateways do not poll for it.
- **Slow attempts are hedged** after 80 ms (GET) or 120 ms (PUT). R4 allows it, as the bytes are the same.

That leaves three sequential PUTs before the claims.

## A rule that had to change

After a long bucket outage the part of a log that is not in the bucket can be hundreds of MB, so a
recoverer splits it over several slots. I first wrote the leading parts as ordinary data segments. That
loses a write:

1. The owner is paused with an unresolved create of slot 7, holding offsets 100 to 200.
2. Recovery finds offsets up to 150 on the disks. It writes 100 to 130 to slot 7 and the final segment to 8.
3. The drain deletes slot 7, as it is not the final segment.
4. The owner resumes. Its create succeeds, so it acknowledges offsets up to 200.

So R9 covers every segment that a recoverer writes: the lease records the first such slot, and the drain
empties them instead of deleting them.

A related case: a late recoverer can create a "final" segment in a slot that the drain has deleted. Its
CAS of the lease fails, so that is harmless, except that it would first write a loss record. It now reads
the lease after fencing, and writes the record only if the lease is still REVOKED.

## Two nodes

"A node that reaches no peer that it sees renewing claims nothing" makes both nodes of a partitioned pair
stop. The one with the lower disk id now keeps serving, with the bucket acknowledging.
