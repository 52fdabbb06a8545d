package dev.tenure.core;

/** Whether a node should get traffic, or why not. A description is public, so it names no peer. */
public enum Readiness {
  READY("the node takes traffic"),
  WAITING_FOR_BUCKET("the node is starting, and checks the bucket"),
  LOADING_JOURNAL("the node is starting, and reads its journal"),
  WAITING_FOR_LEASE("the node waits for the bucket to store its lease"),
  UNREACHED(
      "no peer has connected to this node yet; check --peer-listen (loopback by default),"
          + " --advertise and the firewall"),
  ISOLATED(
      "the node reaches no peer; check --peer-listen (loopback by default), --advertise and the"
          + " network"),
  BUCKET_LOST(
      "the bucket no longer holds this cluster: its prefix was deleted, replaced or rolled back; keep the node"
          + " running, and keep its disk"),
  LEAVING("the node is shutting down");

  private final String description;

  Readiness(String description) {
    this.description = description;
  }

  public String getDescription() {
    return description;
  }
}
