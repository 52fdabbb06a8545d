# One connection for each client

## Problem

A client whose socket became half-open reconnected, and the object kept the old connection for 119 s. Its late `onClose` deleted the presence that the new `onOpen` had stored, and a rule of one connection for each user refused the user. A hedge ran `onOpen` too, and `onClose` when the client discarded it.

## Options

Only the last was built; the others failed on paper.

| Option | Why not |
|---|---|
| A shorter timeout for silent sockets | It narrows the overlap, and the order of the handlers stays wrong. |
| The newest socket always wins, and nothing else | A hedge would displace a healthy socket, and its discard would leave none. Released clients get this: a discarded hedge costs them one reconnect. |
| Never discard a hedge that has sent its Hello | Every short stall of the owner's node would move its clients away from it. |
| Every reconnect inherits the connection | Messages were lost in the dead socket, and applications rely on `onOpen` to send their state again. |
| Number the sockets in Hello | The number would have to survive a reload with a stored queue, and a wrong one locks the client out. |
| A new socket replaces the old; a hedge is a standby until activated | Chosen. |

## Decision

`OpenWork` decides in the object's turn, where the order of the handlers is made. A socket that only resumes never displaces another, because after a failover nothing says which of two is abandoned. The loser gets a retryable error, so a wrong guess costs a live client one reconnect, which then wins.

A hedge costs one more round trip (Ready, Activate). The same two steps carry a move: Activate names the connection, which continues on the new socket without a handler. The socket's id, which routing uses, is therefore separate from the connection's id. The libraries do not request moves yet. One that does must read the old socket up to its Close before it handles the new one's frames, and must compare the announced presence with what it has instead of clearing it.

A client also changes its id: after a divergence, and around a stored queue. `previousClientId` covers that.

## Mirrors of nested prefixes

A Change does not say which prefix selected it, so a mirror of `doc/` advanced on the Changes of `doc/public/`. The server already clips range deletions to the subscribed prefixes. It is therefore enough that the mirrors that a client updates never overlap, and every new prefix starts with a State. Naming the prefixes in each Change would have cost bytes on the hot path. Released libraries keep the fault until they are upgraded.

## Writes before Welcome

The Java client sent its backlog behind the Hello. If that socket was lost, or closed with `deduplication_expired`, edits that had never run counted as "outcome unknown", and a token of another user would have applied them. It now waits for Welcome, as the TypeScript client does. That costs one round trip for each new socket, and removed the bookkeeping that took sends back.

My wrong guess was that the round trip is the only cost. A node recovers first the objects for which a Send waits, and `TakeoverOrderScenarioTest` showed that it no longer saw them. The TypeScript client had always had this gap. Both now set a flag in a Ping, which an older node ignores.

## Tests

`ClientLibraryTest` passed 600 seeds. It fails if the overlap rule, the standby flag or the replacement is removed; without the overlap rule, all of 20 seeds fail. Its one false alarm was the test's link, which opened without reporting received bytes and so left a hedge alive.
