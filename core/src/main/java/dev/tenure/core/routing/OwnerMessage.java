package dev.tenure.core.routing;

/**
 * The messages on a link from owner to gateway. Each starts with its ordinal and the id of a
 * session or an invocation, so constants are only appended.
 */
enum OwnerMessage {
  ATTACHED,
  REDIRECT,
  LOOKUP_FAILED,
  FRAME,
  PLAIN,
  /** Delivers the segment's latest FRAME, CHANGES or PLAIN to one more session. */
  REPEAT,
  PLAIN_ACKNOWLEDGED,
  SAVE_STATE,
  DETACH,
  FAIL,
  CLOSE,
  /** A piece of a large response body, ahead of its OUTCOME. */
  BODY_PART,
  OUTCOME,
  /** One or more Change frames, after the last one's position and their total length. */
  CHANGES
}
