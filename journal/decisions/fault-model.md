# Which known issues belong to the fault model

**Problem.** A design review called many known issues impossible to fix. A model that had not written the arguments tried to refute each,
by reading the protocol and the tests. The review built, measured and model-checked nothing.

**Criterion.** An issue is impossible only if two runs look the same to whoever must act, and the promises require different actions in them.
Cost is no proof. Accepting the whole list was rejected, because most arguments assume that no new evidence may be stored or requested.

## The argument holds

| Issue | Argument | Attempts |
|---|---|---|
| A volume rolls back while the write's other disk is away | The two remaining disks and the bucket equal those of a run in which only the owner had the write. That run has lost one disk, so it must continue. | A counter on the volume rolls back with it. The bucket and the third node may both be unreachable when the write is confirmed. Waiting for the third disk stops every failover, and a loss record for each failover says nothing. Confirming on three disks or in the bucket would restrict it to outages, but gives up confirmation on two disks. |
| Writes are confirmed just after the prefix is deleted | Until a read returns, the node has seen what it sees at the start of an outage, in which it must confirm. | A read for each confirmation stops writes in an outage, and the deletion can still follow it. More frequent reads only shorten the interval. |
| Erased writes are salvaged after head and witness are lost | The remaining log is the same whether the gap held a deletion or writes. Dropping it loses confirmed writes in the second run. | A third key with the erasure limit can be lost with the other two. |
| Work applies again if its record was destroyed, or an earlier release's tombstone has none | The stored bytes are the same whether or not the id was applied. | Refusing every unknown id disables the name for good. A second copy can be destroyed too. |
| A lack of memory drops continuations | Two handlers look the same until one exceeds any finite reserve. It has changed fields by then, so it can only wait or end with its instance. | A handler that has lost its allowance now [waits for it](turn-allowance.md). A wait without a timeout deadlocks once the waiters hold all threads. Including state growth in the allowance only delays the refusal, because a state keeps its bytes. |
| A write is salvaged after an import of format 4 | That import stored the exported sequence, and neither the exported epoch nor the records. Take two exports of one sequence and equal state, of which only one has the write: the imported objects are equal. | It was listed as `KEPT`, and is now `UNKNOWN` up to that sequence. The guess that the manifest's start has the exported position was wrong: it has the import's own epoch. After a retention and 128 epochs the exported sequence is gone too, so an object that lost its first writes then gets `UNKNOWN` as well. |
| Erased values stay in a damaged salvage segment of format 4 | Records are compressed together, so damage can change whose they appear to be. The same bytes can come from a segment with the erased object's values, and from one with the only copy of another object's confirmed writes. The first must be deleted, and the second kept. | Decoding despite the checksum is right for some damage, but nothing shows for which. Emptying the key destroys writes that an operator could still extract, or an intact segment after errors in transit. The answer could be fixed: the erasure had exited with 0, and now fails if the segment's index lists its object, as in format 4. |
| An offline mirror is shown after a revocation | The client receives nothing in either run. | The token's expiry bounds it, and `loadsMirrors` gives up offline reads. |

## Later attempts

| Issue | Attempt | Result |
|---|---|---|
| A key applies again after the forced deletion of a lost head, or beside an unreadable tail | The tombstone gets the gap that a damaged chunk gives it. Built, and the repeat was refused. | Removed. A chunk's end has a time, and a lost head's has none, so the gap reaches the deletion. The name then refused every new key for a minute, and those without `Idempotency-Time` for 24 hours. `ForcedDeletionTest` and `DamagedSegmentTest` require that it works at once, and the first application's writes are erased anyway. |
| A message applies again after a damaged chunk | None can work with today's messages. | A repeat and a first delivery have the same sender and position, and the record that told them apart is gone. Refusing the first is a loss. Dropping all that were sent before the deletion would be right, and needs the [send time](send-times-of-deleted-senders.md) that no message has. |
| A mistaken deletion erases a browser's stored writes | Not built. | Until the recovery the tab sees the same as for a final deletion, so it cannot keep readable writes. It could keep them encrypted under a key that only the object's state, and so its backup, holds. That needs a new frame and a new format of the store, and leaves the ciphertext of every final deletion in browsers. |

## A cost or a policy, and no proof

| Issue | Why it is not impossible | Where it is listed |
|---|---|---|
| An expired `Idempotency-Key` without a time counts as new | The argument assumed a bounded state, which [blobs](../bugs/expired-key-counts-as-new.md) would lift. | Part of the fault model after a second review: blobs put the bucket on the write path, so a resident object would stop in an outage |
| Many principals that may write fill the deduplication state | The same. Principals that only get refusals are told apart: an answer without a write does not get the end of the reserve. It is replaced by `overloaded`, because a repeat of one that was not stored could apply. | A limit, because each refused client gets `overloaded` |
| A handler waits over 10 s for its allowance | The timeout prevents a deadlock, but a longer wait often succeeds, and a deadlock could be detected. | A known issue, because a continuation can be dropped without an error |

## The argument fails, at least in part

These were the review's designs. [Lost heads](lost-heads-without-evidence.md) and [clocks and copies](clocks-and-copies.md) record what was built from the first ones.

| Issue | Argument | Refutation and design | What would remain |
|---|---|---|---|
| A disk's copy starts beside its paused original | A paused process looks dead. | The kernel of a stopped process still accepts connections. Let a copy wait while the original's peer address, if it is not its own, accepts one without answering. A proxy can accept too, so `give-up-disk` must end the wait. | A paused or partitioned machine |
| Head and witness are lost, and no blob exists | The name looks new. | Only the bucket looks so: the owner and its log's followers know the name. When a member is silent for 100 ms, ask its followers whether their copies name the object, and wait for the owner or its revocation if they do. Strict alternative: always wait, which delays new names by up to 3 s beside a silent node. | No node or log knows the name |
| A repair, recovery or import proceeds beside an idle owner | The same. | A command can wait. Let it ask every member with an active lease, as an activation does, and refuse until each has denied or is revoked. | Nothing |
| Nodes follow a wrong store clock | Of two clocks, either may be wrong. | A fleet has more than two. Put the unadjusted wall time in heartbeats, and keep the local clock while a majority of members agrees with it. Commands need that verdict too, so store the offset in the lease. | One node, or a majority that is wrong together |
| A selection by time misses writes after a clock was ahead | The same. | In the test the owner's own clock steps back, which its monotonic clock shows. Derive record times from the monotonic clock, and accept a step only when the store or the peers confirm it. | The precision of that comparison |
| `verify` passes a torn replica with its original's URL | It equals an earlier valid state. | That holds for keys and bodies. Where a store marks replicas in `x-amz-replication-status`, read that header of `cluster.anchor`, and require the comparison. | A store without such a mark |
| A client invents a position | It equals a lost one. | The report is already marked as a client's and decides nothing. A MAC of object and position, under a cluster key, would separate the two. It changes the client protocol. | Clients that send no MAC |
| `onClose` is skipped, and `onOpen` runs twice | Survivors cannot know that `onOpen` started. | They can know what it committed. Log the connection's id with its first write, and let the next owner close each id that does not resume. A shutdown or move can run `onClose` first. | Effects of `onOpen` outside the transaction |
| Application code exhausts the heap | One heap is shared. | That is a choice. Check more allocating methods of the JDK and refuse thread creation when classes load; or run handlers in child processes with their own heaps. | Nothing with child processes, at the cost of a round trip for each turn |
