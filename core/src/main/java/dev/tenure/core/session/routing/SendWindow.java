package dev.tenure.core.session.routing;

import dev.tenure.core.model.AdmissionWindow;
import dev.tenure.wire.ClientFrame.Send;
import dev.tenure.wire.ServerFrame;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * The flow control of one {@code tenure.v1} socket. It times Sends through the owner and back
 * through the output stage, so that every queue inside the cluster counts and the client's network
 * does not, and announces the resulting window in Window frames, with the interval of the shard's
 * {@link OverloadDetector}.
 *
 * <p>Invariant: a Send exceeds the window only if the client had received that window when it sent
 * it. A client that obeys Window frames therefore never has to send anything twice.
 *
 * <p>Thread: the shard.
 */
final class SendWindow {
  /** Covers a user who draws at 30 Hz, at more than twice the default target. */
  static final int INCREMENT = 8;

  private static final int MAX_RETRY_DOUBLINGS = 4;

  private record TimedSend(long number, AdmissionWindow.Sample sample) {}

  private final RoutingContext context;
  private final Consumer<ServerFrame> sendFrame;
  private final AdmissionWindow window;

  /** A subset of the Sends that the session holds, in order. */
  private final Deque<TimedSend> timedSends = new ArrayDeque<>(2);

  private int announcedSize = AdmissionWindow.MAX_SIZE;
  private int announcedIntervalMillis;
  private long answeredThrough;

  /** The channel of the last Ephemeral that was admitted under overload, and its period. */
  private String ephemeralChannel = "";

  private long ephemeralPeriod;

  /** The largest size that the client may have used for the Sends that arrive now. */
  private int enforcedSize = AdmissionWindow.MAX_SIZE;

  /** The same, for Sends that report more confirmations than {@link #nextEnforcedAfterNumber}. */
  private int nextEnforcedSize = AdmissionWindow.MAX_SIZE;

  private long nextEnforcedAfterNumber;

  private int consecutiveRefusalCount;

  SendWindow(RoutingContext context, Consumer<ServerFrame> sendFrame) {
    this.context = context;
    this.sendFrame = sendFrame;
    window = new AdmissionWindow(context.config.queueDelayTarget(), INCREMENT, getNowNanos());
  }

  /** Counts from the client's side, which includes the Sends that have not reached the shard. */
  static long countOutstanding(Send send, int heldCount) {
    return Math.max(send.number() - send.confirmedThrough(), heldCount + 1);
  }

  /** {@code heldCount} Sends precede {@code send} at this gateway. */
  boolean tryAdmit(Send send, int heldCount) {
    if (send.confirmedThrough() > nextEnforcedAfterNumber) {
      enforcedSize = nextEnforcedSize;
      nextEnforcedSize = announcedSize;
      // The Sends before the held ones may have been answered before this window was created.
      nextEnforcedAfterNumber = Math.max(answeredThrough, send.number() - heldCount - 1);
    }
    if (enforcedSize == AdmissionWindow.MAX_SIZE
        || heldCount < INCREMENT
        || countOutstanding(send, heldCount) <= enforcedSize) {
      return true;
    }
    // Its samples follow its pauses, when the queue is short, and would earn it too large a share.
    window.limitSize(announcedSize * 3 / 4, getNowNanos());
    announceWindow();
    return false;
  }

  /** Refuses a repeated Ephemeral of a client that ignores the interval. */
  boolean tryAdmitEphemeral(String channel) {
    announceWindow();
    long period = context.overload.getEphemeralPeriod();
    boolean isRepeated =
        period > 0 && period == ephemeralPeriod && channel.equals(ephemeralChannel);
    ephemeralPeriod = period;
    ephemeralChannel = channel;
    return !isRepeated;
  }

  /** Reports a Send that is about to be forwarded to an owner. */
  void handleForwarded(Send send, int heldCount) {
    long outstandingCount = countOutstanding(send, heldCount);
    boolean isQueueStanding = context.overload.isQueueStanding();
    if (heldCount > 0 && isQueueStanding && !window.isQueueShared()) {
      // Its own sample would take as long as the queue, which grows meanwhile.
      window.limitSize(
          (int) (outstandingCount * context.overload.getDelayRatio()) + 1, getNowNanos());
    }
    window.setQueueShared(isQueueStanding && (heldCount > 0 || window.isQueueShared()));
    AdmissionWindow.Sample sample =
        window.observeRequest(outstandingCount)
            ? window.startSampleIfDue(getNowNanos(), outstandingCount)
            : null;
    if (sample != null) {
      timedSends.addLast(new TimedSend(send.number(), sample));
    }
    announceWindow();
  }

  void handleAnswered(long number) {
    answeredThrough = Math.max(answeredThrough, number);
    consecutiveRefusalCount = 0;
    while (!timedSends.isEmpty() && timedSends.getFirst().number() <= number) {
      AdmissionWindow.Sample sample = timedSends.removeFirst().sample();
      window.finishSample(sample, getNowNanos(), context.cluster.getMembers().size());
      announceWindow();
    }
  }

  /** A queue was full after {@code heldCount} Sends. The client must not resend all the others. */
  void handleQueueFull(int heldCount) {
    discardSamples();
    window.limitSize(heldCount / 2, getNowNanos());
    announceWindow();
  }

  /** Counts a refusal, and returns a delay that grows until the next Send is answered. */
  long drawRetryAfterMillis() {
    long baseMillis = InputBudget.EXHAUSTED.retryAfterMillis();
    int doublingCount = Math.min(consecutiveRefusalCount++, MAX_RETRY_DOUBLINGS);
    long maxMillis = baseMillis << doublingCount;
    return doublingCount == 0 ? baseMillis : context.random.nextLong(maxMillis / 2, maxMillis);
  }

  /** The held Sends will not be answered by the queue that they entered. */
  void discardSamples() {
    timedSends.clear();
  }

  /** Sends a Window frame if its fields have changed. */
  void announceWindow() {
    int size = window.getSize();
    int intervalMillis = context.overload.getIntervalMillis();
    if (size == announcedSize && intervalMillis == announcedIntervalMillis) {
      return;
    }
    if (announcedSize == AdmissionWindow.MAX_SIZE && size < announcedSize) {
      context.events.recordEvent("session_throttled");
    }
    enforcedSize = Math.max(enforcedSize, size);
    nextEnforcedSize = Math.max(nextEnforcedSize, size);
    announcedSize = size;
    announcedIntervalMillis = intervalMillis;
    sendFrame.accept(new ServerFrame.Window(size, intervalMillis));
  }

  private long getNowNanos() {
    return context.scheduler.getMonotonicNanos();
  }
}
