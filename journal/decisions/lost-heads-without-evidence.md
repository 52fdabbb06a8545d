# A head that no witness confirms

**Problem.** Three known issues had one cause: a missing or lagging witness was read as "nobody runs this object". Two had expected
failures, and the third was found by reading. No design could add a bucket request to ordinary use. Nothing here was timed.

## Head and witness are both lost

An owner had 100 ms to object, and then the name opened empty.

| Option | Result |
|---|---|
| Wait until every member has answered or is revoked | Rejected by reading. A node that is cut off rejoins without followers, so nobody revokes it, and no object could be created until the partition ends. |
| Ask a silent member's followers about their copies | Rejected by reading. A copy has no record of an idle object. |
| Wait as in the first, but skip members that are cut off, and ask the revoked logs | Built. |

A creation now waits for the failover of a silent node, like that node's own objects. The first creations beside a node that is unreachable
and not revoked wait 5 s, and those beside a log that awaits a disk 3 s. Without a failure there is no further message.

**What is impossible.** Take a run in which the keys are lost, and each node and log that knows the name is cut off, waits for a disk, or has forgotten it.
The opening node sees what it sees for a new name beside the same faults, and the fault budget promises that the new one opens. The timeouts only
decide when a slow node counts as cut off. A log that returns is salvaged and reported.

`restore-backup` still refuses an object that was written after such a loss. Its expected failure asked for the opposite, which would overwrite confirmed writes.
The test now follows the error's advice, and the salvage survives.

## A rolled-back head without a witness

`HeadCheck` compared blobs only with an absent head. It now does so for any head that no witness confirms, and the peers are asked too.
That costs one listing for an object of an old release or a restored backup, until it is first opened. A rollback that leaves no later blob is the impossible case above.

## A command beside an owner whose witness lags

| Option | Result |
|---|---|
| Every claim waits for its witness | Rejected: two more sequential requests in each activation and failover. |
| An owner pauses if its witness is late, and a command waits that long | Rejected: it depends on clocks, and stops resident objects in a bucket outage. |
| The lease says how far the witnesses have come | Rejected: a command would need a new round of renewals after each damaged head that it finds. |
| The command calls the nodes | Rejected: `repair` and `import` need only the bucket's credentials. |
| The nodes' search leaves a mark in the witness, and the command starts it with a wake-up entry | Built. |

A claim over a marked witness or a tombstone waits for its own witness, so the mark is never stale. The price: a repair waits for a scan of the wake-up
index, and refuses while a node is silent or a log cannot be closed. If the bucket has lost the name too, the operator sends the object a request.
The wake-up entry of a deleted object now costs a read of the witness, because the tombstone may be a rollback.

## A claim created a head from a stale read

The author of the reference model noticed that every CAS created a missing head. A claim that had read an old head could so hide a later one that was lost in between.
Claims and commands now start again. A drain or an eraser keeps its old epoch, so the witness still shows that loss.

## The checks

- `witness.pml` had lost its assertion on epochs, which a shared, rising clock makes trivial. Its clock now stands still, and a mutation reuses an epoch.
  The fault may also strike during a claim, or while the witness lags one.
- Three claims with two writes take 8.9 million states and 26 s of CPU, so CI runs two claims with two writes (1.2 million) and three with one (2.9 million).
- Spin found a run in which one activation spans a loss, the drain and the operator's putting the head back. The object then opens without the salvaged write,
  which is reported. The model excludes it; the README lists it.
- `BucketInvariant` let anything replace a damaged blob. An upload needs that only for its own bytes, and no others pass now.
- Seed 41 reported a lost write that was never salvaged. The first guess was the new search. The trace showed a purge 6 s before the disk returned,
  which erases such a write by design, so the checker now consults the erasure limit.
