package dev.tenure.core.cluster.startup;

/** The steps from the start of a node's core to its readiness, in order. */
public enum StartPhase {
  /** Reading the copies of logs on this disk. */
  JOURNAL("journal"),

  /** Making sure that no earlier process of this disk runs. */
  DISK_CLAIM("diskClaim"),

  /** Storing the first lease. */
  LEASE("lease"),

  /** Storing the member key and listing the members. At its end, the node serves. */
  MEMBERSHIP("membership"),

  /** Waiting for a peer to connect. At its end, the node is ready. */
  PEER_CHECK("peerCheck");

  private final String logName;

  StartPhase(String logName) {
    this.logName = logName;
  }

  public String getLogName() {
    return logName;
  }
}
