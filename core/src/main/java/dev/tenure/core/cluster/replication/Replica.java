package dev.tenure.core.cluster.replication;

import dev.tenure.core.log.journal.LogCopy;
import dev.tenure.core.model.Peer;

/** An owner's view of one copy of its log. */
sealed interface Replica permits Replica.Local, RemoteReplica {
  long getCopyId();

  Peer getPeer();

  long getSyncedEnd();

  /** Returns the highest commit mark that is on the copy's disk. */
  long getSyncedCommitMark();

  /** Returns the last barrier after whose start the copy was unsealed. */
  long getConfirmedBarrier();

  /** The owner's own copy. Sealing it ends the incarnation, so it confirms every barrier. */
  record Local(Peer peer, LogCopy copy) implements Replica {
    @Override
    public long getCopyId() {
      return copy.getCopyId();
    }

    @Override
    public Peer getPeer() {
      return peer;
    }

    @Override
    public long getSyncedEnd() {
      return copy.getSyncedEnd();
    }

    @Override
    public long getSyncedCommitMark() {
      return copy.getSyncedCommitMark();
    }

    @Override
    public long getConfirmedBarrier() {
      return Long.MAX_VALUE;
    }
  }
}
