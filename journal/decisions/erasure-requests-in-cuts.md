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

What remains is a handler's request in the window that a message or a surviving write depends on. The command sees the same bucket whether it was confirmed
just before or just after its start, and must include it in the first case. The copy then has the object's whole history, and `restore-backup OBJECT` takes the state before a deletion.

`holds.pml` is unchanged: the earlier held head has the same invariant, and the listing after the request stays.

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
