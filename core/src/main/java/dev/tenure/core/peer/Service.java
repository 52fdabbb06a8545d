package dev.tenure.core.peer;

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
  HEIR_OFFER
}
