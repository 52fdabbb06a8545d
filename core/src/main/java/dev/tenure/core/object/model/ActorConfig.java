package dev.tenure.core.object.model;

import dev.tenure.core.session.SessionLimits;
import dev.tenure.wire.Limits;
import java.time.Duration;

/**
 * The limits and timeouts of resident objects.
 *
 * @param maxObjectStateBytes bounds an object's storage, and separately its host tables
 * @param maxMailboxCount requests and messages that wait for one object
 * @param maxMailboxBytes bounds one mailbox, and separately the output at one gate
 * @param pieceBytes the size of one piece of a state that is sent to a subscriber or copied
 * @param handlerTimeout after which a handler is interrupted; a tenth later it is abandoned
 * @param retryDelay the first delay before an alarm, a delivery or a task is retried
 * @param wakeUpScanInterval how often a node lists the wake-up index
 * @param crowdSize see {@link SessionLimits}
 */
public record ActorConfig(
    long maxObjectStateBytes,
    int maxMailboxCount,
    long maxMailboxBytes,
    int pieceBytes,
    Duration handlerTimeout,
    Duration taskTimeout,
    Duration retryDelay,
    Duration wakeUpScanInterval,
    Duration quarantineDuration,
    int crowdSize) {
  private static final long MIB = 1 << 20;
  private static final int MAX_RETRY_DOUBLINGS = 9;

  public static ActorConfig createDefault() {
    return create(Limits.DEFAULT_MAX_OBJECT_STATE_BYTES, Duration.ofSeconds(10));
  }

  /** Creates the default configuration with the two values that an operator can set. */
  public static ActorConfig create(long maxObjectStateBytes, Duration handlerTimeout) {
    return new ActorConfig(
        maxObjectStateBytes,
        16_384,
        32 * MIB,
        128 << 10,
        handlerTimeout,
        Duration.ofMinutes(5),
        Duration.ofMillis(500),
        Duration.ofSeconds(5),
        Duration.ofMinutes(10),
        8);
  }

  /** Lowers a mailbox's bound to half of {@code maxQueueBytes}. */
  public ActorConfig withQueueLimit(long maxQueueBytes) {
    return new ActorConfig(
        maxObjectStateBytes,
        maxMailboxCount,
        Math.min(maxMailboxBytes, maxQueueBytes / 2),
        pieceBytes,
        handlerTimeout,
        taskTimeout,
        retryDelay,
        wakeUpScanInterval,
        quarantineDuration,
        crowdSize);
  }

  public SessionLimits createSessionLimits() {
    return new SessionLimits(pieceBytes, crowdSize);
  }

  /** Returns the exponential delay that follows {@code failureCount} failures, from 1. */
  public Duration getRetryDelay(int failureCount) {
    return retryDelay.multipliedBy(1L << Math.clamp(failureCount - 1L, 0, MAX_RETRY_DOUBLINGS));
  }
}
