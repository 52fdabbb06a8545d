# Nodes with a common wrong clock erased retained history

- **Found by** an independent audit, by reading; a second cause by an independent test on real processes.
- **Symptom.** With most clocks hours ahead, or behind and then corrected, `--history-retention` erased versions that were a minute old.
  One wrong machine sufficed if it started three times on an empty directory within 10 minutes.
- **Cause.** The retention compared two readings of the nodes' vote. The vote counted each disk id for 10 minutes, also after its member had left.
- **Fix.** A cut also needs its snapshot to be old by the store's modification times, within a minute, and by the machine's own clock. The first version lacked that, and an independent test erased history with the store's clock alone, which a single node follows. Only current members vote, or one former member if there is no other peer.
- **Rejected.** Suspending the retention while the store and the majority disagree: early stamps outlive the disagreement.
- **Cost.** One listing for each cut. After a full restore or a copy of the bucket, nothing is cut for one retention.
- **What remains.** A single node that follows a store which is behind has no evidence left once that is corrected. `collect --retention` cuts exactly, also inside a head, whose modification time says nothing about its writes. It has [other evidence](collect-erased-history-stamped-early.md).
- **Tests.** `PinRetentionTest.keepsHistoryThatIsRecentByTheStoresClock`, `PeerOffsetsTest`.
