# Damage that passed for a crash

**Problem.** A write on two disks was lost without a record if one disk was damaged where its node could not
tell, while the other was away. There were two such kinds of damage, and a copied data directory made a third.

## A damaged last write

An invalid last frame was taken for a torn write, so the copy voted without it.

| Option | |
|---|---|
| Abstain after any invalid last frame | A power loss can tear a write on every node. Two abstentions would stop a recovery within the budget for 10 minutes, and then declare a loss. |
| Write an empty frame after the last one when idle | Under load the last frame always holds entries. |
| Correct one flipped bit from the frame's CRC | Free when writing, but covers nothing larger. |
| Take a sector that is neither zeros nor the frame's for damage | Files are reused, so a torn write leaves old frames behind. |
| A checksum in each 512-byte sector | Chosen. A tear leaves only valid sectors, old or new, and other damage does not. |

The cost is 0.8% more bytes, no further sync, and one more pass over the bytes on the loop: 0.5 µs for a write of
2.5 KB and 10 µs for 64 KiB (a microbenchmark's CPU time, on a busy machine). That is about 50 ns for a record of 300
bytes. The simulation used to spare the last write; it now aims three bit flips in ten at it.

## A rollback within one renewal

This cannot be detected. The rolled-back disk equals one that never received the write, and that case must recover
without a loss record. Only the absent disk and the client have evidence.

The documentation said that the absent disk declares the loss when it returns. That was wrong for the last writes
before a crash. Its proof is a commit mark beyond the closed end, and marks reached the disk only with later entries,
so the mark of a quiet log's last write never did. The write was dropped as unconfirmed. A mark that is neither on
disk nor covered by a segment is now synced by itself after 100 to 200 ms. A busy log never needs that.

I did not turn a client's lost position into a loss record: any client could forge one.

## Copies of a data directory

By R5 and R7, a process revokes its disk's leases at once and votes for its copies, since the directory lock proves
that their writer has ended. Two processes on copies would revoke each other forever, and one could vote for a copy
that the other still extends.

| Option | |
|---|---|
| Bind the identity to the directory's inode | Refuses a directory that was moved with `cp`, and misses a cloned volume. |
| Store the ids of earlier processes on the disk | A copy of a running node has them too. |
| Ask the other process over the peer port | It admits only listed members, and a partition looks like its death. |
| Watch the other process's lease | Chosen. A refused connection, or having its address, ends the wait at once. |

One renewal proves nothing, because a dead process's write can land late; two do. The price is one listing, beside
the journal's load, and 4.5 s when a disk moves from a silent machine to another address before its lease is revoked.
Copies that start together pass the check, so a process also exits when its lease is revoked under its own disk id.

## Segments that come back

A create that lands after its segment was deleted stayed in the bucket, and the simulation's garbage check had an
exception for it. Deleting twice would assume a bound on the delay, so the nodes sweep `logs/`, each its range of ids.
A removed log with one key holds only its fence, so its lease is not read. A pass costs a node about one LIST and one GET.
