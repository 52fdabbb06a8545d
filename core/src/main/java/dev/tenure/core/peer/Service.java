package dev.tenure.core.peer;

import dev.tenure.wire.PeerProtocol;

/** The receiver of a peer message. The ordinal is on the wire, so constants are only appended. */
public enum Service {
  APPEND,
  APPEND_ACK,
  SUSPICION,
  SEAL,
  READ_TAIL,
  LEASE_NOTICE,
  ROUTING,
  INDIRECT_ROUTING,
  PLACEMENT,
  HANDOVER,
  OBJECT_COMMAND,
  IMAGE_REMOVAL,
  NODE_STATUS,
  OWNER_SEARCH,
  ECHO,
  INDIRECT_CALL,
  OBJECT_STATUS,
  CLOCK,
  HEIR_OFFER,
  OWNER_BATCH;

  /** Returns the first {@link PeerProtocol} version that has this service. */
  public int getMinProtocol() {
    return compareTo(HEIR_OFFER) <= 0 ? PeerProtocol.V4 : PeerProtocol.V5;
  }
}
