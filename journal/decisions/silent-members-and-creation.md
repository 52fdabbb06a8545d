# Silent members and the creation of an object

**Problem.** A name without a head and a witness is new, unless a member runs it. [Skipping silent members](lost-heads-without-evidence.md) gave two owners.
Waiting for all of them lets one cut-off node, which rejoins after each revocation, block all creations. Nothing here was timed.

| Option | Result |
|---|---|
| Keep asking a skipped member | Rejected by reading. It confirms its queued writes before it reads the question, and the object has opened empty by then. |
| Revoke a silent member | Rejected by reading. A cut-off creator would revoke the majority, and an overload would revoke slow nodes. |
| Skip a member whose log is empty | Rejected: an owner that has only served reads has an empty log. |
| A new key or lease field for "withdrawn" | Rejected: a new stored format. |
| Permit heirs only once an incarnation may own objects, and publish that at once | Built. A node that withdraws ends its incarnation, so the next one's lease shows that it holds nothing. |

Before format 5 no lease permits heirs, so there a lease counts only if its log has writes. A cut-off node of 0.3.0 permits heirs although it is withdrawn, and blocks creations until it is stopped.

**What remains,** each only after the loss of both keys:

- A revoked owner that is cut off with a follower, from its peers and from the bucket, serves until its lease expires. The creator sees a log that waits for two disks, as after two crashes,
  beside which the fault budget promises that other objects carry on.
- A member can claim the object after it has answered, or before the creator has listed it. The keys would have to be written and lost within that time.
