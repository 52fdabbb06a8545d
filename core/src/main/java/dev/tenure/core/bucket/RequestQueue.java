package dev.tenure.core.bucket;

import dev.tenure.core.port.Scheduler;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.stream.Stream;

/**
 * One client's attempts that wait in the {@link RequestLimiter}. Reads and writes wait apart,
 * because an outage may concern only one of them. Small requests wait apart, so that they can pass
 * large ones.
 *
 * <p>Thread: any, under the limiter's lock.
 */
final class RequestQueue {
  /** An attempt, from its submission until it is released or cancelled. */
  static final class Ticket {
    final RequestQueue queue;
    final boolean isWrite;
    final long byteCount;
    final Runnable onStart;
    long number;
    long startNanos;
    boolean isSmall;

    /** Whether an earlier attempt of its operation has failed. */
    boolean isRepeat;

    /** {@code byteCount} is the size of the body, or an estimate for a read. */
    Ticket(RequestQueue queue, boolean isWrite, long byteCount, Runnable onStart) {
      this.queue = queue;
      this.isWrite = isWrite;
      this.byteCount = byteCount;
      this.onStart = onStart;
    }
  }

  private static final int MAX_CONCURRENT_DELETION_RETRIES = 8;

  final Priority priority;
  final Scheduler loop;
  final int maxConcurrency;

  /** Whether its attempts go on in an outage, each with only its own backoff. */
  final boolean ignoresOutage;

  /** Small and large reads, then small and large writes. */
  final List<SequencedSet<Ticket>> ticketSets =
      Stream.<SequencedSet<Ticket>>generate(LinkedHashSet::new).limit(4).toList();

  /** The number of the outage in which it has last sent a write. */
  long triedOutageNumber = -1;

  int inFlightCount;

  /** The attempts that have failed since the last success. Only its loop uses it. */
  int consecutiveFailureCount;

  /** Whether an attempt is being started within its submission. Only its loop uses it. */
  boolean isStarting;

  /** Its next warning is logged no earlier. Only its loop uses it. */
  long nextLogNanos;

  /** The limiter's number of its latest start. Of equal queues, the lowest is next. */
  long lastStartNumber;

  /** Its next write in an outage starts no earlier. */
  long nextOutageWriteNanos;

  private List<RequestQueue> deletionQueues = List.of();

  RequestQueue(Priority priority, Scheduler loop, int maxConcurrency, boolean ignoresOutage) {
    this.priority = priority;
    this.loop = loop;
    this.maxConcurrency = maxConcurrency;
    this.ignoresOutage = ignoresOutage;
    this.nextOutageWriteNanos = loop.getMonotonicNanos();
    this.nextLogNanos = nextOutageWriteNanos;
  }

  /**
   * Returns the queue for the first attempts of this one's deletions, or for their retries. Nothing
   * bounds the number of background deletions that a bucket refuses or never answers, so no other
   * request may wait behind them. Only its loop calls it.
   */
  RequestQueue getDeletionQueue(boolean isRetry) {
    if (priority != Priority.BACKGROUND) {
      return this;
    } else if (deletionQueues.isEmpty()) {
      deletionQueues =
          List.of(
              new RequestQueue(priority, loop, maxConcurrency, false),
              new RequestQueue(priority, loop, MAX_CONCURRENT_DELETION_RETRIES, false));
    }
    return isRetry ? deletionQueues.getLast() : deletionQueues.getFirst();
  }

  SequencedSet<Ticket> getTickets(Ticket ticket) {
    return ticketSets.get((ticket.isWrite ? 2 : 0) + (ticket.isSmall ? 0 : 1));
  }

  int getWaitingCount() {
    return ticketSets.stream().mapToInt(SequencedSet::size).sum();
  }
}
