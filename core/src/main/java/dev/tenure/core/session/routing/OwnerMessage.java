package dev.tenure.core.session.routing;

/**
 * The messages on a link from owner to gateway. Each starts with its ordinal and the id of a
 * session, a feed or an invocation, so constants are only appended.
 */
enum OwnerMessage {
  ATTACHED,
  REDIRECT,
  LOOKUP_FAILED,
  /** A {@link SessionEvent}, as {@link EventEncoder} writes it. */
  SESSION_EVENT,
  /** A frame that an object has published, and the connection that it excludes. */
  FEED_FRAME,
  /** Removes the shared frame with the message's id. */
  CACHE_REMOVE,
  /** The length of a large response body, which the gateway answers with BODY_DECISION. */
  BODY_OFFER,
  /** A piece of a large response body, ahead of its OUTCOME. */
  BODY_PART,
  OUTCOME,
  /** From protocol 5: an OUTCOME, and the length of its streamed body. */
  STREAMED_OUTCOME,
  /** From protocol 5: a message of {@link LinkBodies}. */
  STREAM
}
