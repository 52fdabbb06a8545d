# When the bucket loses data

**Problem.** The protocol assumed that the bucket keeps what it has acknowledged, and checked nothing. Three faults
were reported: a cluster confirmed writes for 11 minutes after its prefix was deleted; an object without a head was
served empty and reused position 1.1; and a browser's stored mirror was resumed against a new cluster at the same URL,
and was wrong after Synced.

## Positions of another history

The last two have one cause: an epoch counted claims, so every history of an object had the same epochs.

| Option | |
|---|---|
| Send the cluster's id in Hello and Welcome | It misses a lost head and an old copy of the same bucket, and does nothing for HTTP or for released clients. |
| A random id for each history, beside the position | It misses a head that returns to an earlier revision. It changes the head's format, the frames, the HTTP headers and the browser's store. |
| A random first epoch for each cluster | It misses a lost head. |
| The time as the epoch of an object's first claim | It misses a rollback, after which the next epoch is reused. |
| The time as the lower bound of every epoch | Chosen. One `max`, and no change to a format, a frame or a client. A restore already did this. |

The existing check of the epoch table then recognizes every position that is kept outside: mirrors, last positions,
images, backups, and the orders of messages in other objects' inboxes. The last matters: a sender that restarted at
epoch 1 would have had its messages skipped as repeats.

The clock only makes epochs differ. While the head exists, `previous + 1` holds whatever the clocks do. After a lost
head, two histories share an epoch only if two claims read the same millisecond, or if the surviving head is ahead of
the clock, so that both count up from it. Random low bits would narrow that further, for two more bytes in each
position.

The price is 5 bytes in each position, by the size of the varint: in a record, in Confirm and Change, and for each key
in memory. It was not benchmarked. Seconds would save one byte, but an object can be claimed several times a second.
The epoch also no longer tells how often an object was activated. One optimization (`ConnectionFences`) and about 25
tests relied on that.

A new cluster's `firstEpoch` is now its creation time. Older positions are then explained like deleted ones, so a
replaced cluster tells its returning clients `Diverged` without filling `losses/` with another cluster's writes.

## A deleted prefix

My first guess was that the report could not be right: a renewal of a deleted lease fails, and on the emulator the
nodes did pause, after 30 s and 42,000 more writes. But some stores, MinIO among them, create a missing key on
`If-Match`, so there the renewal brings the lease back. Three nodes with four HTTP writers, and the emulator's
`missingKeyStatus: 200`:

| | Writes confirmed after the deletion | The last one after |
|---|---|---|
| Before | 98,618, until the run ended | 45 s |
| With the check | 1,084 | 1.7 s |

| Option | |
|---|---|
| Refuse such stores | That excludes a common one, and leaves 30 s on the others. |
| Exit | The node's memory and journal may be the only copy, and a restart refuses an empty prefix. |
| Read `cluster.json` at each renewal interval, and treat its absence as an outage with an expired lease | Chosen. One GET in 3 s for each node. The pause, the retries and the resumption all existed. |

Pausing alone was not enough: a paused node still claims objects and uploads, which would write into a prefix that is
being repaired or that belongs to another cluster. So the check fails every other request before it is sent.

A rollback of the whole prefix keeps `cluster.json`. The owner sees it as an earlier version of its lease, which it
used to take for a revocation. That pause lasts until a restart, since nothing else shows that it was undone.

## A lost head

A small object that no node holds is wholly in its head, so only a client can show that it existed. For the others:

| Evidence | Cost |
|---|---|
| The owner's next CAS finds no key | None. It has the whole head, and writes it again. Before, it retried forever and held the log's floor. |
| The owner's next CAS finds a head without its writes | None. Before, the stopped object held the floor and its requests until the incarnation ended. |
| An image on the claiming node | None: the index is in memory. |
| Records in a log that is drained | None. |
| Blobs under `history/HASH/` | One LIST for each new object, beside the CAS. Before the CAS it would add a round trip. |

A node that found no head created one at once, and the object had two owners until the first one's next checkpoint. Reading
each resident head periodically would cost a GET for every object. A notice after the creation would shorten that time and still lose
the object. The node now asks its peers first, which adds a peer round trip to each creation (not benchmarked), and up to 100 ms beside a paused peer.

The object is served from what is left, as after any declared loss. Refusing it until an operator acts would work only
for the last row, and would need a further command. Rebuilding it from an image was left out: the image may be a day
old, and a backup does the same for every object.

The new head's revision jumps above those blobs. Otherwise the collector would take them for uploads in progress, and a
later deletion would report success and leave them.
An import cannot afford that LIST for each object, so it takes the time as its head's revision.
