# An object with a lost head opened empty beside a slow log

- **Found by** an independent test. It was a regression: 27 of 27 objects opened empty, against none of 36 in 0.3.0.
- **Symptom.** The bucket lost the head and the witness, all nodes were killed, and all but the owner restarted. The object then opened empty, although two disks had its writes.
- **Cause.** The search of revoked logs gave up after 3 s, and the activation took that for "no record". The recovery had begun to wait 5 s for the owner's disk, its best heir.
  Slow segment uploads had the same effect. So had, at once, an incarnation that was not revoked yet but no longer a member, because its disk had a later one.
- **Fix.** The search has no timeout. It skips a log only on evidence: its recovery lacks disks, two of its disks have no member, or a segment is damaged.
  A node that serves tails reports that damage from peer protocol 5 on. The evidence must hold for 3 s, and nodes must have stopped joining.
- **Cost.** No object is created while a failed node's log is being recovered, however long that takes. Beside a damaged log on a server of protocol 4, a node creates none until it reads that log itself.
- **The same mistake elsewhere.** Every other timeout in `core` and `cli` was read. They answer "unknown", refuse, or select among safe choices. One exception is documented: the check for a copied disk.
- **Tests.** `SlowRevokedLogTest`.
