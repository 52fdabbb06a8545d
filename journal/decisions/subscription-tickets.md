# Continuing a subscription at a later owner

## Problem

A new subscriber [may not read removed values](catch-up-of-new-subscribers.md), and only the old owner knew who was not new. After a zone's loss at full size, 4,994 viewers got a whole state from the heirs.

## Options

| Option | Result |
|---|---|
| The owner sends its subscribers to its successors | Not built: a message for each join, and a revocation's can be lost with the owner. |
| A signed ticket that only expires | Not built: a viewer whom the object has closed keeps a valid one. |
| **A signed ticket for the connection's saved state** | Chosen. The [fences](resuming-connections.md) already store each close with its transaction, so an heir sees it. |

The gateway signs the object, principal, client id, prefixes, connection and position. It renews the ticket each minute while the socket is synced, for 5 minutes or until the token expires.

An `unsubscribe` in the connection's own message leaves no fence, because its outcome has the new state. I first fenced it like a close, and `ResumptionTest` showed that the connection then no longer resumes.
It now has a fence under the complement of its id, which concerns only tickets.

An owner accepts only tickets of earlier epochs, and none from a client that it has refused. It does not learn of an earlier owner's refusal of a *later* socket. That gives a client nothing that it could not have had by not trying.

Each process has its own random key, and sends it to its peers with its load reports. A key in the bucket would be a new stored secret, and the cluster id is in logs.
The price is that a process cannot check the tickets of one that ended before it started, so a restart of all nodes voids them.

## Result

In the [simulated loss of a zone](one-order.md#a-zone-goes-silent), whole states fell from 301 to 13 of 1,187 returns. I did not trace the rest; a state that is shorter than the changes is sent in any case.

`FeedTest` again overwrites one key, with its earlier bounds. Its reconnecting clients now have been subscribed before, as the rule requires.
