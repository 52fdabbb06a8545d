# Requests for erasures in a cut

## Problem

A deletion or a purge starts with a record in the object's own history. A cut must have every write that was confirmed before it started, and
learns the end of those only from the leases, about 6 s later. A request in that window was therefore copied, and every cluster made from the copy
carried it out. The first scan of the heads also preceded the hold, so an erasure during it left nothing.

## Options

| Option | Verdict |
|---|---|
| Go back before every request of a held head | A request that was confirmed before the start can be executed after it, as behind a blocked outbox. The cut would lack a confirmed write, and the targets of its messages would go back too. |
| Go back if the request is stamped after the start | The same, if the owner's clock is ahead. |
| Bound the confirmed end by the segments instead of the leases | The window shrinks to about 2 s, and does not close. |
| The owner lists the holds before it confirms a request | A handler's `deleteObject()` would stall in a bucket outage. |
| **An operator's erasure stores the held head before its request** | Exact, and needs no clock: the command needs the bucket anyway. Chosen. |
| **Go back by the stamp only over records that the erasure would destroy or that hold no data** | A wrong clock can then only omit the erasure, and only one that a fault has delayed. Chosen for handlers, for earlier nodes and for generations that are already stored. |

## A request that a message or a kept write depends on

Going back over it also takes other objects back, so it needs a proof that the request is late.

| Option | Verdict |
|---|---|
| Copy the records, and cancel the request | A transaction that sends its balance and deletes itself would then be half applied. |
| Bound the owner's clock by its lease, or the record by the segments' modification times | Both leave a window of seconds, and neither survives a step of a clock. |
| Fail the command | An application that deletes objects all the time would have no backup. |
| Prove that the request follows the start of the command's process: the owner's listing shows the hold, and took less than the command took to start | Built, and refuted twice by `holds.pml`. The request can then precede the hold, and so can the listing of its own erasure, or of its sender's. The positions that the cut needs are then erased, and a message is lost. |
| **Prove that it follows the hold: each renewal states the hold's age, and the owner reads it right after the request** | Chosen. If the read took less than that age, the owner marks the request. Both are durations on one monotonic clock, and the cut keeps the instant of R20. |

The stamp must agree too, because a monotonic clock stops while a machine is suspended. An object has one such read at a time, which bounds those of a handler that purges in each write.

**What no design can fix.** An owner confirms a request without the bucket, and learns of a hold only by a later read. For as long as that read takes, it sees the same whether the request
was just before or just after the hold, and the cut must include it in the first case. That window is now the first renewal of 250 ms instead of over 6 s, and longer only while a fault delays the read.
It also stays for an owner of 0.3.0, and by the error of a clock that is behind. The copy then has the object's whole history, and `restore-backup OBJECT` takes the state before a deletion.

## The hold comes first

Records up to the positions of the first scan are not checked, because their causes precede the hold. With the hold before the scan, that is no longer so.

| Option | Verdict |
|---|---|
| Two holds, before and after the scan | An object that is erased between them still needs the check. |
| Summarize all earlier messages once a held head is found | It reads the whole history of each changed sender, in every backup of an application that deletes objects. |
| **Also check the records of the last two minutes** | Two minutes is the largest difference between clocks that nodes and commands accept. A clock beyond that matters only for a message that crosses an erasure and is checkpointed during the scan. Chosen. |

## Without a hold

Read-only credentials cannot keep what an erasure removes, and nothing else tells the nodes that a command runs. An object that is deleted before the command has read it
is gone from the bucket, so no design can include it. Releases before format 5 exited with 0 in that case, and omitted the object. The command now fails and says why.
A purge of an object without messages, and any erasure of an object that was already copied, still succeed.
