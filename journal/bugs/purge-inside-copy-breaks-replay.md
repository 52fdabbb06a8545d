# A replay from inside a copy lacks its earlier pieces

- **Found by** an independent test of copies and purges, by a model.
- **Symptom.** `purge --before` named the second of a copy's seven records. The first state plus the later writes then had 28 of 40 keys. The current state, later states, `verify` and `restore` were right.
- **Cause.** A state inside a copy reads as empty, while `readWrites` attributes a committed copy's changes to each piece. `HistoryRewriter.purgeThrough` does not move its cut to the end of the copy.
- **Tried and undone.** The write that commits a copy listed all its keys, from the state before it. An independent test showed that a pager then never passed a copy of 45 MB on a heap of 256 MiB.
- **Options.** A later cut would remove states that the purge did not name, and the copy may not have ended yet. An earlier cut would keep records that it did name. Neither corrects a replay from inside a copy without a purge. `readWrites` would have to list the earlier pieces from the state at its start.
- **Fix.** A page that starts inside a committed copy lists the keys of the state at its start with its first write. It skips that if the same instance has ended a page there and has not read that state, so a pager needs no memory for it. A listed key that the reader already has is harmless. The skip is wrong only if an earlier instance read the state, and another reader's page on the new instance ends at the same sequence first.
- **Test.** `PurgeCutTest.replaysAWholeCopyAfterAPurgeInsideIt`.
- **The remaining case.** The first read of a state inside a copy now commits the system key `copy-read/SEQUENCE` before its continuation runs, so every later owner lists the earlier keys there. Showing a committed copy's pieces in such a state would delete this code, but a reader would see half a copy. The price is one record, and repeated keys for pagers at that sequence. `PurgeCutTest.replaysFromInsideACopyAfterAChangeOfOwnerAndAnotherReader` read 2 of 4 keys before.
