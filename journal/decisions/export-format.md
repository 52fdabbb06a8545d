# What an export carries

## Problem

`export` wrote only the application's keys. It warned about alarms and the outbox, and said nothing of the rest:
deduplication state, the outbox's id counter, and the markers of an unfinished migration, copy or deletion. An
imported object also restarted at position 1.1, which its old clients may hold as the name of another write.

## Messages

A receiver stores the order, (epoch, id), of the last message that it applied from each sender. The options were
compared by reasoning; only the last was built.

| Option | What goes wrong |
|---|---|
| Carry the outbox alone | A message that was applied and not yet removed is applied twice. |
| Carry the receiver's orders too | A sender that is not in the file starts at epoch 1 in the new cluster, and the receiver silently drops its messages. |
| Keep only the orders of senders in the same file | Two files, one for each object, apply a message twice. |
| Map imported orders below all live ones | Deleting and importing a sender within one cluster drops its pending messages. |
| Each message names the cluster in which it was sent, and orders are stored by cluster and sender | Chosen. It adds 16 bytes to a message, and an import rewrites nothing. |

## The rest

Alarms and the outbox are readable JSON, because an operator needs to remove them from a staging copy. The other
tables are exported as the operations that rebuild them. A raw copy would be shorter code, but it holds positions and
expiry periods of the old history.

Wake-up entries are written after the last head. Written earlier, they would let a running cluster deliver a message
to a receiver that is still to be imported, and that import would then fail as a conflict. A resumed import writes them
again, which is harmless.

## The sequence

An import started at sequence 1, so an application that had stored the sequence 98 as its cursor skipped the next 97
writes. Padding the history with empty records costs a record for each exported write. A stored snapshot as the start
costs a second PUT for each object and a GET for each activation. Chosen: a snapshot reference without parts, which
stands for the empty state at the exported sequence. The import's own records follow it, so a cursor sees the content.
