package dev.tenure.core.cluster.health;

/** Why a node has withdrawn. The ordinal is on the wire, so constants are only appended. */
public enum Impairment {
  /** It has no working link to most members, and those serve without it. */
  PEERS,
  /** Its bucket requests fail or stall, and the same requests of its peers succeed. */
  BUCKET,
  /** It can commit neither on a peer's disk nor in the bucket, and learns nothing of the others. */
  PEERS_AND_BUCKET
}
