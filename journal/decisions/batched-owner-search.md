# Asking every peer about a new name, in batches

**Problem.** A name without a witness is new only once every member has denied it (R18). Each shard sent one call for each name and peer. After 100 ms it added a permit read, an echo,
three detours and a second call. One silent peer failed the creation, and the retry asked everyone again. On real machines, 180 nodes took 155 s for 20,800 boards, and opened 115,000 connections in 8 s.

| Option | Result |
|---|---|
| No search | Rejected. An object whose head and witness are both lost would get a second owner. |
| One batch in flight for each peer, without pacing | Rejected by arithmetic. A round trip takes 1 ms and a node gets a name every 100 ms, so nothing would be batched. |
| Paced rounds from the log's loop | Built |

## The design

- The log's loop collects the questions of all shards. Its connection to each peer is open already, for the load reports. The peer passes each question to its shard.
- A round sends each peer one batch, unless its last one is unanswered. The next round follows after 1 ms for each batch. A node thus sends at most 1,000 a second, and a creation waits up to 179 ms longer at 180 nodes.
- A search keeps its denials while a peer is silent, and after 5 s asks only that peer again. It reads the head again only if another node has asked for the same name. It ends once no request waits.
- A broken link looks like a slow peer. So one question of an overdue batch takes a detour, at doubling intervals and at most ten times a second for the node. The rest follow only if it overtakes the batch.
  "Overdue" is three times the last round trip, so a peer that stays slow causes none.
- A permit is read only for a peer that has timed out, or has not reported that it accepts objects.
- A lookup that waits for peers no longer takes that for a slow bucket. It used to ask all peers for a routing hint every 300 ms.
- A peer or an intermediary of protocol 4 gets the single questions of a batch.

No rule changed: each question is still sent after the read of the witness, and answered by the object's shard.

## Measurements

`bin/simulate creation NODES OBJECTS --fault FAULT`, seed 1, two shards. All names arrive at once, and the bucket takes 3,500 writes a second. *Slow* delays the frames of every 30th node by 250 ms.
*Stalled* stops one node's loops for 12 s. Frames are those of the search and its detours, without echoes. Bucket requests are for heads, witnesses, listings and permits, with the throttled ones.

| Nodes, objects | Fault | Build | Seconds | Frames | New connections | Bucket requests |
|---|---|---|---|---|---|---|
| 60, 6,900 | none | before | 5.0 | 814,200 | 7,080 | 37,170 |
| | | after | 5.1 | 181,012 | 0 | 37,116 |
| | slow | before | 6,670 objects in 20 | 4,698,732 | 21,768 | 46,931 |
| | | after | 5.7 | 167,276 | 0 | 37,113 |
| | stalled | before | 16.8 | 16,458,751 | 20,904 | 108,222 |
| | | after | 16.2 | 137,711 | 156 | 37,275 |
| 180, 20,800 | none | before | 14.4 | 7,462,510 | 64,440 | 144,216 |
| | | after | 14.4 | 1,414,458 | 0 | 144,217 |
| | slow | before | 19,142 objects in 15 | 25,450,869 | 197,670 | 170,358 |
| | | after | 14.5 | 1,383,128 | 0 | 137,722 |
| | stalled | after | 24.8 | 1,267,591 | 436 | 223,981 |

The simulation charges no CPU time, so without a fault the bucket's limit sets the time of both builds. Whether 180 real nodes meet 30 s is not measured.

- **A wrong guess.** Detours first used the general indirect call, on the bulk lane. Two slow nodes of 60 then opened 684 connections. They now use the open ones.
- **The first workload hid the result.** With the whiteboard's clients, forwarding opened 6,198 connections either way, and the earlier build exhausted a 5 GB heap at 180 nodes.

## What is left

- When a stalled node resumes, all waiting claims start at once. At 180 nodes that caused 79,000 more throttled writes. Creations could pass the `ActivationQueue` as takeovers do.
- Two kinds of question are still repeated, because their answers can change: those after a denial to a rival creator (R18), and routing hints while the bucket does not answer.
- A batch is answered once all its shards have answered, so one stalled shard of a peer delays all names, and routing hints too. It used to delay only its own share.
- An independent test killed a node and both its followers, of six. Nobody could revoke it early, so every creation waited 41 s for its lease to expire. The rule is unchanged; the earlier build was not run.
- A slow peer gets up to three detours of one question from each node, until its round trip is known.
