# Alarms and the outbox for objects that are not in memory

## Problem

An alarm or an undelivered message must be acted on although no client opens its object, and although its owner may be dead. The cost may not grow with the number of stored objects.

## Decisions

**One time-ordered prefix that every node lists.** An idle scan is one LIST per node every 5 s. A node takes the entries that hash to it, and an entry that is overdue by four scans moves to the next node, so there is no coordinator to fail. Entries that fall due before the scan after next get a local timer; in the simulation a released object's alarm fires less than a second late.

**An entry holds no name.** The scanner reads the head for it. That costs the GET that the body would have cost, keeps names of deleted objects out of the bucket, and does not recreate a deleted object by calling it.

**The order of a message is (epoch, outbox id).** The receiver stores the last order per sender in the record that applies the message. The id alone restarts after a deletion or a declared loss, and the receiver would silently drop new messages.

**A task's id is a UUID of (cluster, object, epoch, outbox id),** stored in its entry. It was the outbox id at first, which has the same defect: a webhook would have dropped a new task as a repeat. Packing the epoch into the number would not separate clusters, and salvage renumbers entries.

**A failed alarm is rescheduled by a write,** so its backoff survives a failover and needs no state in memory.

## What went wrong

The first rule was: write an entry whenever the earliest time changes, and when an entry fires, write a new one for what is still pending. It passed 400 seeds of crashes, because every alarm there fires in the end. An expiry alarm that each write postpones never does. It gained an entry with every checkpoint, and each of those renewed itself forever, waking the object each time. This was found by reading the code.

The head now names the time of one entry that is known to exist. A checkpoint writes another only for an earlier time, and only the named entry is replaced when it fires. A test postpones an alarm in twelve activations and finds one entry throughout.

Letting the scanner delete an entry that the head does not name would save an activation, but it is wrong: the entry is written before the head's CAS, and the scanner can run between the two.
