# What a new subscriber may read of the history

A client presents its mirror's position, and nothing shows that it ever held that mirror. The changes since then contained values that were
[deleted before its admission](../bugs/new-subscriber-read-deleted-values.md). The options were compared by reading; nothing was timed.

| Option | Result |
|---|---|
| A MAC of principal, prefix and position in Synced | Released libraries present none, and need a second path. A user who was revoked and admitted again would still read what was deleted in between. |
| A stored list of past subscribers | A write for each subscription, a new stored format, and the same gap. |
| One Change with the net difference | The least traffic, and no dead value. It breaks the promise that each write is one Change unless a State announces the gap, and it names deleted keys. |
| Omit superseded values from the Changes | The mirror passes through states that never existed, and a store could save one. |
| Compare each value with the snapshot while streaming | An append has no offset, so one-byte suffixes match almost any value. |
| Read the range first, and send the State if it removes anything that it would show | Chosen. No frame changes, and every client already handles a State. |

The range fails if it deletes a subscribed key, or puts one that it has already written. A lone deletion fails too, because keys such as
`member/ADDRESS` are data. A first put of an older key passes: it shows only the current value.

The check ends where the host knows that the subscription began: at the gateway's saved position for a resumed connection, and at the
earlier socket's start for a moved one. A failover behind a living gateway and a rebalancing therefore cost no State.

At first every new socket counted as a new subscriber, and an independent test measured 20 MB for a reconnect that had taken 280 bytes. The owner
now remembers for 5 minutes where a lost socket's subscription began, and the same principal and client id continue it. A longer gap would let a user
who was revoked and admitted again while offline read more of the time between; the host cannot tell that from a reconnect.

The remaining cost is a State for a new socket that has missed such a write, which is at most what its first visit transferred, and a second read
of ranges that exceed one cached page.
