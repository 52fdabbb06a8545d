package dev.tenure.core.session.routing;

/**
 * Starts a {@link SessionEvent} on a link. The ordinal is on the wire, so constants are only
 * appended.
 */
enum EventTag {
  FRAME,
  /** A shared frame, which the gateway keeps under an id. */
  CACHE_PUT,
  CACHED_FRAME,
  FEED_JOINED,
  PREFIXES_CHANGED,
  FEED_LEFT,
  TRANSFER_STARTED,
  /** It is followed by the event of its frame. */
  TRANSFER_PIECE,
  TRANSFER_ENDED,
  PLAIN_ACKNOWLEDGED,
  STATE_SAVED,
  DETACHED,
  FAILED,
  CLOSED
}
