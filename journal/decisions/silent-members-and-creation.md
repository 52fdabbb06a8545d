# Silent members and the creation of an object

**Problem.** A name without a head and a witness is new, unless a member runs it. [Skipping silent members](lost-heads-without-evidence.md) gave two owners.
Waiting for all of them lets one cut-off node, which rejoins after each revocation, block all creations. Nothing here was timed.

| Option | Result |
|---|---|
| Keep asking a skipped member | Rejected by reading. It confirms its queued writes before it reads the question, and the object has opened empty by then. |
| Revoke a silent member | Rejected by reading. A cut-off creator would revoke the majority, and an overload would revoke slow nodes. |
| Skip a member whose log is empty | Rejected: an owner that has only served reads has an empty log. |
| Permit heirs only once an incarnation may own objects, and read the lease | Built and removed. An independent test found two owners at format 4, where no lease permits heirs, and a cut-off node of 0.3.0 blocked all creations. By reading, a claim could also precede that lease write. |
| A key for each incarnation that says whether it may own objects | Built. It does not depend on the format, a claim waits for it, and its absence identifies an earlier release, for which the earlier rule stays. |

A node that withdraws ends its incarnation, so the next one's key shows that it holds nothing. The key costs a PUT beside the first lease, and a DELETE in the drain. A drain by 0.3.0 leaves it behind.

**What remains,** each only after the loss of both keys:

- A revoked owner that is cut off with a follower, from its peers and from the bucket, serves until its lease expires. The creator sees a log that waits for two disks, as after two crashes,
  beside which the fault budget promises that other objects carry on.
- A member can claim the object before the creator has listed it, or [after it has answered](../bugs/rival-creators-after-a-lost-head.md) if one of them runs 0.3.0. The keys would have to be written and lost within that time.
- A silent member has no permit, because it runs 0.3.0 or the bucket has lost that key too. It is skipped after 5 s.
