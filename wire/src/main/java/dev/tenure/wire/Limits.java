package dev.tenure.wire;

import java.time.Duration;

/** The limits that clients and applications can rely on. Sizes are inclusive. */
public final class Limits {
  private static final int KIB = 1024;
  private static final int MIB = 1024 * KIB;

  /** UTF-8 bytes of a storage key or a subscription prefix. */
  public static final int MAX_KEY_BYTES = KIB;

  /** Payload of a Send, a Query or an application message, and an HTTP body. */
  public static final int MAX_MESSAGE_BYTES = 4 * MIB;

  /** A client's message on a script's plain socket. It fits in a frame between peers. */
  public static final int MAX_SCRIPT_MESSAGE_BYTES = 30 * MIB;

  /** One WebSocket message from a client: the largest payload and its frame header. */
  public static final int MAX_CLIENT_WEBSOCKET_MESSAGE_BYTES = MAX_MESSAGE_BYTES + 64 * KIB;

  /** One WebSocket message from a server: the Change of the largest transaction, with margin. */
  public static final int MAX_SERVER_WEBSOCKET_MESSAGE_BYTES = 32 * MIB;

  public static final int MAX_VALUE_BYTES = 8 * MIB;
  public static final int MAX_TRANSACTION_BYTES = 12 * MIB;
  public static final long DEFAULT_MAX_OBJECT_STATE_BYTES = 512L * MIB;

  /** The reply in a Confirm, which is stored for deduplication. */
  public static final int MAX_REPLY_BYTES = 64 * KIB;

  /** A Send gets Retry while the stored answers that its client has not confirmed exceed this. */
  public static final int MAX_UNCONFIRMED_REPLY_BYTES = 8 * MIB;

  public static final int MAX_EPHEMERAL_BYTES = 16 * KIB;
  public static final int MAX_CHANNEL_BYTES = 64;
  public static final int MAX_CLIENT_ID_BYTES = 128;
  public static final int MAX_IDEMPOTENCY_KEY_BYTES = 256;
  public static final int MAX_TOKEN_BYTES = 8 * KIB;
  public static final int MAX_TICKET_BYTES = 256;

  /** Subscriptions of one connection, and therefore mirrors in one Hello. */
  public static final int MAX_SUBSCRIPTIONS = 64;

  /** The largest difference between the number of a Send and its confirmedThrough. */
  public static final int MAX_UNCONFIRMED_SENDS = 4096;

  /** How long an object keeps a client's deduplication state after that client's last Send. */
  public static final Duration DEDUPLICATION_LIFETIME = Duration.ofHours(24);

  private Limits() {}
}
