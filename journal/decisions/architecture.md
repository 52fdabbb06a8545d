# The architecture, and how it differs from its relatives

## Problem

A whiteboard service sends 150,000 small writes a second to 40,000 live boards out of 3 million. Each
write must be durable before it is shown, within a few milliseconds, and the operator wants to run
nothing but identical nodes and one bucket.

Arithmetic ruled out the simple designs before anything was built. Prices are S3's $5 a million PUTs,
at peak for 30 days.

| Design | Confirmation waits for | PUTs/s | Dollars a month |
|---|---|---|---|
| A PUT for each write | the bucket, 40 ms and up | 150,000 | 1,944,000 |
| Followers, and each object uploads every 10 s | one peer and a sync | 4,000 | 51,840 |
| One log a node, uploaded every second, on 60 nodes | one peer and a sync | 60 | 778 |

A database file for each object has the same problem on disk: a sync for each busy object, where one
log has one for all. The machine does about 20,000 syncs a second.

## Relatives

**celld** (`docs/guarantees.md` at commit 10cb130) is the closest. It has one SQLite database for each
object, ownership records and leases in the bucket, an output gate, and one or two followers that are
sealed at takeover. We keep that outline, and differ in five places.

| celld | Tenure | Why |
|---|---|---|
| Every follower must sync | Any two of three disks | One slow follower should cost nothing. |
| A node whose 10 s lease expires exits | It pauses, and resumes if nobody revoked it | Otherwise a bucket outage restarts the fleet. |
| Peers take over a lease that reads as dead | Followers revoke it after about a second of silence | A lease can then be long and failover short. |
| History is plain PUTs under an epoch prefix, linked at restore | One CAS on the head adds a chunk | A hole cannot be written down. |
| SQLite data is replicated | Operations are | A 200-byte stroke stays about 200 bytes. The price is no SQL, and state that must fit in memory. |

**Cloudflare's Durable Objects** gave us the programming model and the output gate. We could read its
storage design only in others' quotations, which agree: SQLite's log goes to five followers in other
data centers, three confirm, and batches go to object storage every 10 s or 16 MB. We use three disks
because a user may have only three machines, and upload every second to bound what two lost disks can
take. Where Cloudflare has its own placement service, we have only the bucket.

**BookKeeper** (`LedgerRecoveryOp.java`) has logs with one writer ever. Recovery fences the storage
nodes with its first read, reads forward from the last confirmed entry, and writes what it finds again
before closing. Our log and seal follow that. We have no separate storage tier or metadata service, and
the recovered end goes to the bucket instead of back to the ensemble, so recovery needs no healthy
quorum for writing.

**SlateDB** (README and RFC 1) keeps its write-ahead log in consecutively numbered objects, and a new
writer fences the old one by creating the next. Our segments and final segment are that idea, and with
no follower Tenure acknowledges as SlateDB does, at the bucket's latency. SlateDB's RFC finds the next
slot by listing. We probe upward from the floor in the lease, because a listing can race with deletion;
the Spin model's `PROBE_FROM_LISTING` shows that failure in our protocol.

## Choice

One replicated log for each node, shipped to the bucket each second, and a head for each object that
checkpoints catch up with. Its cost is the coupling of a node's objects: when a log cannot be
recovered, all of them wait, and a dead node's log must be split by object before it can be deleted.
A log for each core [was measured too](log-per-core.md).
