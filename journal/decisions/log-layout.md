# The log: entries, copies in memory, and the journal

## Problem

Each node follows about two logs beside its own, so whatever a follower does for each write is paid
three times. The goal is about 23 µs of CPU for a write over all nodes, and a failover that needs one
peer request for each object's tail.

## Decisions

These were reasoned before the first measurement; figures that came later are in `write-path.md`.

**An offset numbers a batch, not a record.** The records of one loop iteration form one entry. A
follower then never parses records: it keeps a slice of the received frame and hands it to the journal.
Numbering records would have let a commit split a batch, which nothing needs.

**Copies stay in memory back to the floor.** The alternative is to read tails from journal files, with
an index on disk. Memory costs about 3 x 256 MiB a node in steady state. In exchange the journal is
write-only while a process runs, a seal is a flag, a full or failed disk can still answer a seal, and a
failed sync is repaired by writing the same entries from memory into a new file. The hard limit
(`maxLogBytes`) turns a long bucket outage into backpressure.

**The index by object is built when a log closes,** not on each append and not stored in segments. Only
a takeover or `verify` reads it, and both read whole segments anyway.

**Frames are packed, and a write repeats the partial last block.** My first plan padded each group
commit to 4 KiB. At 2,500 syncs a second and 10 minutes of retention that is 6 GB of journal for 450 MB
of data. Rewriting synced sectors with the same bytes is safe if sector writes are atomic, which
PostgreSQL's log also assumes.

**Each file starts with a marker for every copy,** holding its synced end. I first had each file record
the previous file's valid length, to tell corruption from a torn tail across files. The markers do that
and more: a copy's true end is known from the newest file, so missing entries show as a gap, and files can
be deleted in any order. That matters because one idle copy would otherwise pin every later file.

A wrong guess on the way: "a copy is complete if it covers everything above the uploaded offset". A disk
image from a minute ago passes that test, because all of its entries are below that offset. The copy's end
must also reach the synced end in the lease, even when none of those entries is needed.

**The owner's disk is an ordinary member.** The lease is created with an empty ensemble, and the owner's
copy joins through R6 like any other. Requiring the owner's marker first would have stopped a node with a
full disk from publishing a member key, and so from answering seals. It follows that a barrier needs two
unsealed copies of the ensemble, not "the owner and any follower": with two followers and no owner copy,
recovery needs only one seal.
