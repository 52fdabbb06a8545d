package dev.tenure.core.peer;

/** The receiver of a peer message. The ordinal is on the wire, so constants are only appended. */
public enum Service {
  APPEND,
  APPEND_ACK,
  ENSEMBLE,
  MEMBERSHIP,
  SUSPICION,
  SEAL,
  READ_COPY,
  READ_TAIL,
  LEASE_NOTICE,
  ROUTING,
  ROUTING_RELAY,
  PLACEMENT,
  HANDOVER,
  ACTOR,
  ADMIN,
  OBJECT_COMMAND,
  IMAGE_REMOVAL,
  NODE_STATUS,
  OWNER_SEARCH
}
