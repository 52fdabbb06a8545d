# Object state

## Problem

A node holds tens of millions of 200-byte values and has about 1 µs per write for the state. A checkpoint,
a subscription and a handover each need a consistent view while writes go on. A handler that throws must
leave nothing behind, and a replay of the records must give exactly the owner's state, or deduplication
differs after a failover.

## Decisions

- **A copy-on-write B+ tree with packed keys.** A leaf has 32 entries, its keys in one array and its
  positions in another, so the value is an entry's only heap object. A `TreeMap` would need five (entry,
  string, key bytes, value, position) and has no cheap snapshot; it was not built.
- **Transactions change the tree in place and keep an undo log.** An overlay would need a second, merging
  implementation of every read. In place, a transaction and a replay run the same method.
- **Keys sort by UTF-16 code unit.** UTF-8 order is the usual choice, but clients apply range deletions to
  their mirrors with `compareTo` or JavaScript's `<`, and would disagree above U+E000. Moving two lead
  bytes gives that order with a byte comparison.
- **Appends share a buffer between versions.** Each version knows its length, so a snapshot is not affected.
  A client's unconfirmed outcomes use the same method.
- **Deduplication ages on the object's own clock,** which a record advances by at most an hour. With record
  time as the clock, one node whose clock is a day ahead would expire the state of a client that is in the
  middle of a resend, and P6 would depend on a clock. The cost: a rarely written object keeps entries longer.

## Measurements

One lookup of the client, a put of a new 200-byte value, a deduplication entry, the commit and the
record's encoding; 2 million writes over 1,000 objects (Zipf 0.99), G1, on a shared VM. Runs on a busier
machine took up to twice as long.

| Keys | ns per write | Heap per entry beyond the 200 bytes |
|---|---|---|
| Ascending | 660 to 720 | 65 bytes |
| Random | 2,070 to 2,240 | 78 bytes |

Random keys miss the goal. The largest object had 258,000 keys, and the profile is loads that miss the cache.

## What did not work

I expected the binary search over the key bytes to be the cost, and tried a node with a shared prefix, five
key bytes inline in a sorted `long[]`, a branch-free linear search, and cells in insertion order so that an
insert moves one array instead of four. Alternating with the simple node, ns per write with random keys:

| Collector | Simple node | Inline key bytes |
|---|---|---|
| G1 | 2,853 and 2,172 | 2,599 and 2,335 |
| ZGC | 2,718 and 3,806 | 2,972 and 3,848 |

No gain above the noise, and 11 more bytes per entry. Each level still has three dependent loads (node, its
arrays, the child's slot), because Java cannot place the arrays inside the node. It was not committed.
Transparent huge pages took random keys from 2,800 to 3,800 ns down to 2,300 ns in one pair of runs.
