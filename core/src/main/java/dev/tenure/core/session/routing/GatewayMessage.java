package dev.tenure.core.session.routing;

/**
 * The messages on a link from gateway to owner. Each starts with its ordinal and the id of a
 * session or an invocation, so constants are only appended.
 */
enum GatewayMessage {
  ATTACH,
  FRAME,
  PLAIN,
  PRINCIPAL,
  PIECES_TAKEN,
  CLOSE,
  INVOKE,
  /** A session that is not attached yet has input that waits. */
  EXPEDITE,
  /** Whether the gateway has reserved the memory for an offered body. */
  BODY_DECISION,
  /** From protocol 5: an INVOKE whose response may be streamed, and whose body may be. */
  INVOKE_WITH_STREAMS,
  /** From protocol 5: a message of {@link LinkBodies}. */
  STREAM
}
