package dev.tenure.core;

import dev.tenure.core.cluster.health.Impairment;

/** Whether a node should get traffic, or why not. A description is public, so it names no peer. */
public enum Readiness {
  READY("the node takes traffic"),
  WAITING_FOR_BUCKET("the node is starting, and checks the bucket"),
  LOADING_JOURNAL("the node is starting, and reads its journal"),
  WAITING_FOR_LEASE("the node waits for the bucket to store its lease"),
  UNREACHED("the node is starting, and waits for a peer to connect"),
  ISOLATED(
      "the node has withdrawn, because its links to most peers fail or stall; check --peer-listen"
          + " (loopback by default), --advertise, the network, its MTU and the node's CPU"),
  BUCKET_IMPAIRED(
      "the node has withdrawn, because its bucket requests fail or stall while those of its peers"
          + " succeed; check its route, proxy and credentials"),
  CUT_OFF("the node has withdrawn, because neither its peers nor the bucket answer"),
  BUCKET_LOST(
      "the bucket no longer holds this cluster: its prefix was deleted, replaced or rolled back; keep the node"
          + " running, and keep its disk"),
  LEAVING("the node is shutting down");

  private final String description;

  Readiness(String description) {
    this.description = description;
  }

  public static Readiness ofImpairment(Impairment impairment) {
    return switch (impairment) {
      case PEERS -> ISOLATED;
      case BUCKET -> BUCKET_IMPAIRED;
      case PEERS_AND_BUCKET -> CUT_OFF;
    };
  }

  public String getDescription() {
    return description;
  }
}
