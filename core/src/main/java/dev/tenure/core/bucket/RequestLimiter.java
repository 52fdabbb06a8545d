package dev.tenure.core.bucket;

import dev.tenure.core.bucket.RequestQueue.Ticket;
import dev.tenure.core.port.Bucket;
import dev.tenure.core.port.Scheduler;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when each of a node's bucket requests starts. A backlog waits here, in the order of
 * {@link Priority}, and not in the store, where it would delay every node and time out.
 *
 * <p>Invariants: no class starves, and in an outage some request of each direction that has a
 * waiting one is sent every few seconds, so its end is noticed.
 *
 * <p>Thread: any loop. A ticket's methods are called on its queue's loop.
 */
public final class RequestLimiter {
  /** Without the reserved ones. The connection pools are sized for it. */
  public static final int MAX_IN_FLIGHT_COUNT = 320;

  /** A read costs 1, and a body adds to either. Stores carry far fewer writes than reads. */
  private static final int WRITE_COST = 3;

  /** An expected size comes from a manifest, which may be damaged. */
  private static final int MAX_BODY_COST = 1 << 12;

  private static final CongestionWindow.Settings FOREGROUND_SETTINGS =
      new CongestionWindow.Settings(TimeUnit.MILLISECONDS.toNanos(150), 16, 128, 3, 80, 32);
  private static final CongestionWindow.Settings BACKGROUND_SETTINGS =
      new CongestionWindow.Settings(TimeUnit.MILLISECONDS.toNanos(40), 1, 32, 1, 25, 4);

  private static final long MAX_BACKGROUND_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** After this many urgent requests in a row, another foreground request is next. */
  private static final int MAX_URGENT_RUN_LENGTH = 7;

  /** For how long a round's result describes the store. */
  private static final long ROUND_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Between attempts in an outage, and for each unit of cost of a client's previous body. */
  private static final long OUTAGE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final long MAX_OUTAGE_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** While writes fail too, their attempts show the end of the outage. */
  private static final long FULL_OUTAGE_READ_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** In an outage, a background write is sent only if no other has been for this long. */
  private static final long OUTAGE_BACKGROUND_NANOS = TimeUnit.SECONDS.toNanos(4);

  final int bytesPerCost;
  final BucketAvailability availability;
  private final DelayEstimator estimator;
  private final SlowRouteDetector slowRoute = new SlowRouteDetector();
  private final Set<RequestQueue> waitingQueues = new LinkedHashSet<>();
  private final CongestionWindow foreground;
  private final CongestionWindow background;
  private int inFlightCount;
  private int foregroundWaitingCount;
  private int urgentRunLength;
  private long nextNumber = 1;
  private long lastReadStartNanos;
  private long lastWriteStartNanos;
  private long congestedUntilNanos;
  private long expeditedUntilNanos;

  /** While foreground requests wait, the next background request of each size starts no earlier. */
  private long nextSmallBackgroundNanos;

  private long nextLargeBackgroundNanos;
  private long outageNumber;

  private boolean hasOutageTimer;

  /** Only a command sets it, before its first request. */
  volatile BucketClient.@Nullable AttemptObserver attemptObserver;

  public RequestLimiter(Bucket bucket, long nowNanos) {
    this(bucket, nowNanos, true);
  }

  /** Without {@code followsDelay}, only failures shrink the windows. */
  RequestLimiter(Bucket bucket, long nowNanos, boolean followsDelay) {
    bytesPerCost = bucket.getRequestEquivalentBytes();
    availability = new BucketAvailability(nowNanos, this::handleOutageEnded);
    estimator = new DelayEstimator(nowNanos, followsDelay);
    foreground = new CongestionWindow(FOREGROUND_SETTINGS, nowNanos);
    background = new CongestionWindow(BACKGROUND_SETTINGS, nowNanos);
    lastReadStartNanos = nowNanos;
    lastWriteStartNanos = nowNanos;
    congestedUntilNanos = nowNanos;
    expeditedUntilNanos = nowNanos;
    nextSmallBackgroundNanos = nowNanos;
    nextLargeBackgroundNanos = nowNanos;
  }

  synchronized long getBaseNanos(boolean isWrite) {
    return estimator.getBaseNanos(isWrite);
  }

  synchronized int getWaitingCount(RequestQueue queue) {
    return queue.getWaitingCount();
  }

  synchronized boolean isCongested(long nowNanos) {
    return foregroundWaitingCount > 0
        || nowNanos - congestedUntilNanos < 0
        || availability.hasOutage();
  }

  synchronized boolean isRouteSlow(long nowNanos) {
    return slowRoute.isSlow(nowNanos);
  }

  synchronized void expediteBackground(long nowNanos) {
    expeditedUntilNanos = nowNanos + ROUND_LIFETIME_NANOS;
  }

  /**
   * Runs the ticket's {@code onStart} on its loop when it is its turn, possibly within this call.
   * That must lead to exactly one {@link #release}.
   */
  void submit(Ticket ticket) {
    boolean isStarted;
    synchronized (this) {
      ticket.number = nextNumber++;
      ticket.isSmall = getBodyCost(ticket.byteCount) <= 1;
      if (!ticket.isWrite && !ticket.isRepeat && availability.reads.hasOutage()) {
        // The outage may concern only the keys whose reads are being repeated.
        ticket.queue.getTickets(ticket).addFirst(ticket);
      } else {
        ticket.queue.getTickets(ticket).addLast(ticket);
      }
      waitingQueues.add(ticket.queue);
      foregroundWaitingCount += isForeground(ticket) ? 1 : 0;
      isStarted = startTickets(ticket.queue.loop, ticket);
    }
    RequestQueue queue = ticket.queue;
    if (isStarted && queue.isStarting) {
      // A command's bucket may answer within the call, and a chain of requests must not recurse.
      queue.loop.execute(ticket.onStart);
    } else if (isStarted) {
      queue.isStarting = true;
      ticket.onStart.run();
      queue.isStarting = false;
    }
  }

  /** Whether a second attempt would start at once, and join no queue in the store. */
  synchronized boolean mayHedge(RequestQueue queue, boolean isWrite, long nowNanos) {
    if (queue.getWaitingCount() > 0 || queue.inFlightCount >= queue.maxConcurrency) {
      return false;
    }
    return queue.ignoresOutage
        || (!availability.getDirection(isWrite).hasOutage()
            && nowNanos - congestedUntilNanos >= 0
            && (queue.priority == Priority.RESERVED
                || (foregroundWaitingCount == 0 && foreground.hasRoom(nowNanos))));
  }

  /** Removes a ticket that waits, or returns false for one that has started. */
  synchronized boolean cancel(Ticket ticket) {
    if (!ticket.queue.getTickets(ticket).remove(ticket)) {
      return false;
    }
    foregroundWaitingCount -= isForeground(ticket) ? 1 : 0;
    if (ticket.queue.getWaitingCount() == 0) {
      waitingQueues.remove(ticket.queue);
    }
    return true;
  }

  synchronized void release(Ticket ticket) {
    slowRoute.recordAnswer(ticket.queue.loop.getMonotonicNanos() - ticket.startNanos);
    ticket.queue.inFlightCount--;
    if (ticket.queue.priority != Priority.RESERVED) {
      inFlightCount--;
      getWindow(ticket.queue).removeCost(getCost(ticket.isWrite, ticket.byteCount), ticket.isSmall);
    }
    startTickets(ticket.queue.loop, null);
  }

  /** Records a GET or a PUT that the store has answered, with the size of its body. */
  synchronized void recordLatency(
      RequestQueue queue, boolean isWrite, long byteCount, long startNanos) {
    long nowNanos = queue.loop.getMonotonicNanos();
    long delayNanos = estimator.recordAnswer(isWrite, getBodyCost(byteCount), startNanos, nowNanos);
    if (queue.priority != Priority.RESERVED) {
      getWindow(queue).recordAnswer(getCost(isWrite, byteCount), startNanos, delayNanos, nowNanos);
    }
    DelayEstimator.Round round = estimator.tryEndRound(nowNanos);
    if (round != null) {
      endRound(round, nowNanos);
    }
  }

  private synchronized void handleOutageEnded(Scheduler loop) {
    long nowNanos = loop.getMonotonicNanos();
    outageNumber++;
    estimator.startRound(nowNanos);
    foreground.restart(nowNanos);
    background.restart(nowNanos);
    startTickets(loop, null);
  }

  /** Records that the store has throttled an operation's first attempt, or has not answered it. */
  synchronized void recordThrottled() {
    if (!availability.hasOutage()) {
      estimator.recordThrottled();
    }
  }

  private void endRound(DelayEstimator.Round round, long nowNanos) {
    if (estimator.tryAdoptLatency(round, foreground.isMinimal(round), nowNanos)) {
      foreground.reset(nowNanos);
      background.reset(nowNanos);
      return;
    }
    foreground.endRound(round, nowNanos);
    background.setSettings(
        nowNanos - expeditedUntilNanos < 0 ? FOREGROUND_SETTINGS : BACKGROUND_SETTINGS);
    background.endRound(round, nowNanos);
    boolean isCongested =
        round.delayNanos() > BACKGROUND_SETTINGS.targetDelayNanos() || round.throttledShare() > 0;
    congestedUntilNanos = nowNanos + (isCongested ? ROUND_LIFETIME_NANOS : 0);
  }

  /** Returns whether {@code submitted} is among the started tickets. The caller runs that one. */
  private boolean startTickets(Scheduler loop, @Nullable Ticket submitted) {
    long nowNanos = loop.getMonotonicNanos();
    boolean isSubmittedStarted = false;
    for (Ticket ticket = selectTicket(nowNanos); ticket != null; ticket = selectTicket(nowNanos)) {
      recordStart(ticket, nowNanos);
      ticket.startNanos = nowNanos;
      if (ticket.isSmall) {
        slowRoute.recordSmallRequest(nowNanos);
      }
      if (ticket.equals(submitted)) {
        isSubmittedStarted = true;
      } else {
        ticket.queue.loop.execute(ticket.onStart);
      }
    }
    if (availability.hasOutage() && !waitingQueues.isEmpty() && !hasOutageTimer) {
      hasOutageTimer = true;
      loop.schedule(OUTAGE_INTERVAL_NANOS / 4, () -> handleOutageTimer(loop));
    }
    return isSubmittedStarted;
  }

  private synchronized void handleOutageTimer(Scheduler loop) {
    hasOutageTimer = false;
    startTickets(loop, null);
  }

  private @Nullable Ticket selectTicket(long nowNanos) {
    Ticket selected = null;
    for (RequestQueue queue : waitingQueues) {
      Ticket ticket = findStartableTicket(queue, nowNanos);
      if (ticket != null && (selected == null || precedes(queue, selected.queue))) {
        selected = ticket;
      }
    }
    return selected;
  }

  /** In an outage the queues take turns, because it may concern only the keys of some. */
  private boolean precedes(RequestQueue first, RequestQueue second) {
    int order = availability.hasOutage() ? 0 : Integer.compare(getRank(first), getRank(second));
    return order == 0 ? first.lastStartNumber < second.lastStartNumber : order < 0;
  }

  private int getRank(RequestQueue queue) {
    return switch (queue.priority) {
      case RESERVED -> 0;
      case URGENT -> urgentRunLength < MAX_URGENT_RUN_LENGTH ? 1 : 3;
      case FOREGROUND -> 2;
      case BACKGROUND -> 4;
    };
  }

  private @Nullable Ticket findStartableTicket(RequestQueue queue, long nowNanos) {
    if (queue.inFlightCount >= queue.maxConcurrency) {
      return null;
    }
    Ticket oldest = null;
    for (SequencedSet<Ticket> tickets : queue.ticketSets) {
      Ticket first = tickets.isEmpty() ? null : tickets.getFirst();
      if (first != null
          && (oldest == null || first.number < oldest.number)
          && hasRoom(first, nowNanos)
          && !isHeldByOutage(first, nowNanos)) {
        oldest = first;
      }
    }
    return oldest;
  }

  private boolean hasRoom(Ticket ticket, long nowNanos) {
    if (ticket.queue.priority == Priority.RESERVED) {
      return true;
    }
    CongestionWindow window = getWindow(ticket.queue);
    if (ticket.queue.priority == Priority.BACKGROUND && foregroundWaitingCount > 0) {
      return ticket.isSmall
          ? window.hasRoomForSmall() && nowNanos - nextSmallBackgroundNanos >= 0
          : window.isEmpty() && nowNanos - nextLargeBackgroundNanos >= 0;
    }
    return window.isEmpty()
        || (inFlightCount < MAX_IN_FLIGHT_COUNT
            && (window.hasRoom(nowNanos) || (ticket.isSmall && window.hasRoomForSmall())));
  }

  /** Each client's first write is sent, because the outage may concern only other keys. */
  private boolean isHeldByOutage(Ticket ticket, long nowNanos) {
    RequestQueue queue = ticket.queue;
    if (!availability.getDirection(ticket.isWrite).hasOutage()
        || queue.ignoresOutage
        || (ticket.isWrite && queue.triedOutageNumber != outageNumber)) {
      return false;
    }
    long silenceNanos = nowNanos - (ticket.isWrite ? lastWriteStartNanos : lastReadStartNanos);
    // A large body waits only while other writes show the end of the outage.
    boolean isBodyPaced =
        ticket.isWrite
            && nowNanos - queue.nextOutageWriteNanos < 0
            && silenceNanos < MAX_OUTAGE_SILENCE_NANOS;
    return silenceNanos < getOutageIntervalNanos(queue, ticket.isWrite) || isBodyPaced;
  }

  private long getOutageIntervalNanos(RequestQueue queue, boolean isWrite) {
    if (isWrite) {
      return queue.priority == Priority.BACKGROUND
          ? OUTAGE_BACKGROUND_NANOS
          : OUTAGE_INTERVAL_NANOS;
    }
    return availability.writes.hasOutage() ? FULL_OUTAGE_READ_NANOS : OUTAGE_INTERVAL_NANOS;
  }

  private void recordStart(Ticket ticket, long nowNanos) {
    RequestQueue queue = ticket.queue;
    cancel(ticket);
    queue.inFlightCount++;
    queue.lastStartNumber = nextNumber++;
    if (ticket.isWrite) {
      lastWriteStartNanos = nowNanos;
      if (availability.writes.hasOutage()) {
        queue.triedOutageNumber = outageNumber;
      }
      queue.nextOutageWriteNanos = nowNanos + getBodyCost(ticket.byteCount) * OUTAGE_INTERVAL_NANOS;
    } else {
      lastReadStartNanos = nowNanos;
    }
    if (queue.priority == Priority.BACKGROUND) {
      long costNanos =
          TimeUnit.SECONDS.toNanos(getCost(ticket.isWrite, ticket.byteCount))
              / BACKGROUND_SETTINGS.minRate();
      if (ticket.isSmall) {
        nextSmallBackgroundNanos = nowNanos + costNanos;
      } else {
        nextLargeBackgroundNanos = nowNanos + Math.min(costNanos, MAX_BACKGROUND_PAUSE_NANOS);
      }
    }
    if (isForeground(ticket)) {
      urgentRunLength =
          queue.priority == Priority.URGENT
              ? Math.min(urgentRunLength + 1, MAX_URGENT_RUN_LENGTH)
              : 0;
    }
    if (queue.priority != Priority.RESERVED) {
      inFlightCount++;
      getWindow(queue).addCost(getCost(ticket.isWrite, ticket.byteCount), ticket.isSmall, nowNanos);
    }
  }

  private CongestionWindow getWindow(RequestQueue queue) {
    return queue.priority == Priority.BACKGROUND ? background : foreground;
  }

  private static boolean isForeground(Ticket ticket) {
    return ticket.queue.priority == Priority.URGENT || ticket.queue.priority == Priority.FOREGROUND;
  }

  private int getCost(boolean isWrite, long byteCount) {
    return (isWrite ? WRITE_COST : 1) + getBodyCost(byteCount);
  }

  private int getBodyCost(long byteCount) {
    return (int) Math.min(byteCount / bytesPerCost, MAX_BODY_COST);
  }
}
