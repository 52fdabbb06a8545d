# A change of owner sends only the presence that changed

**Problem.** A new owner announces every resumed connection to every socket, and a client forgets whoever is not announced within 4 s.
With 4,000 participants that is 16 million frames, or 1.9 GB, all of which the clients already hold.

| Option | Result |
|---|---|
| The owner announces no resumed connection | Rejected: it does not know what each socket missed while it was detached, nor who was lost with the old owner. |
| The owner later sends the ids of those present | Rejected: 8 bytes for each pair are still 128 MB. |
| Presence in the log | Rejected: each change of presence would be a durable write, and a part of the history. |
| A socket presents a hash of its view | Rejected: one join during the failover invalidates every hash. |
| The gateway drops what its socket has delivered | Built. It changes neither the owner nor the peer protocol. |

A shard stores each distinct frame of an object once, and a socket has a bit for each. The gateway then has to run the client's timeout
and report the departures, so a Hello opts in, and the Welcome says whether the gateway has done so. A gateway that lacks the memory
sends a plain Welcome, which is the old behaviour.

**Count.** In `PresenceDeltaTest`, 101 sockets outlive a killed owner. One without the option gets 101 frames, and each of the other 100 gets none. It was not timed.

**Costs, computed.** With 4,000 participants a socket is charged about 1.2 KB, and a shard 1.2 MB. A gateway still looks at each of the 16 million frames.
A departure is now a frame of about 20 bytes for each remaining socket, where the client's timeout needed none.

**What remains.** A socket that is lost with its node, or that moves to another node, is a new socket and gets the whole roster.
A lost one also has a new connection id, so that everyone sees it leave and join.
